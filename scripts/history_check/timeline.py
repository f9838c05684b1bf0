"""What a record's events say about the sites: their claims, the promotion and the faults."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from .recorder import parse_time

# Events of one kind within this time are one fault.
FAULT_SPAN_MILLIS = 10_000
# A fault's phase includes the requests that were in flight when it began.
PHASE_MARGIN_MILLIS = 500


class Claims:
    """The times before which, by `status`, every acknowledged write is in one sink."""

    def __init__(self, samples: list[tuple[int, float]]) -> None:
        """Each of `samples` has the time of a reply and the time that it claims."""
        samples = sorted(samples)
        self.reply_times = [reply_time for reply_time, _ in samples]
        self.claimed_times = [-math.inf, *itertools.accumulate((claimed for _, claimed in samples), max)]

    def get_claimed_time(self, time: int) -> float:
        """Returns the latest time that a reply before `time` has claimed."""
        return self.claimed_times[bisect.bisect_left(self.reply_times, time)]


class Timeline:
    def __init__(self, events: dict[str, list[dict]], tolerance_seconds: float, promotion_report: dict | None) -> None:
        if not events["start"]:
            raise ValueError("the record has no monitor.blocks with a start event")
        if len(events["source_change"]) > 1:
            raise ValueError(f"the record has {len(events['source_change'])} changes of the source; expected at most 1")
        self.events = events
        [self.start] = events["start"]
        self.site_names, self.nodes = self.start["sites"], self.start["nodes"]
        self.partition_count = self.start["partition_count"]
        self.tolerance_millis = 1000 * tolerance_seconds
        self.is_complete = bool(events["stop"]) and len(events["load_end"]) == self.start["process_count"]
        self.remaining_sites = events["stop"][0]["sites"] if events["stop"] else []
        self.first_source = self.last_source = self.start["source"]
        self.unix_offset = self.start["unix_offset"]
        # The promotion happened between these two times.
        self.last_sink_time = self.promotion_time = math.inf
        for change in events["source_change"]:
            self.last_source, self.promotion_time = change["site"], change["time"]
            samples = [status for status in events["status"] if self.get_site(status) == self.last_source
                       and status["end"] < self.promotion_time and not status["is_source"]]
            self.last_sink_time = samples[-1]["start"] if samples else 0
            self.unix_offset = samples[-1]["unix_offset"] if samples else self.unix_offset
        self.has_promotion = self.last_source != self.first_source
        self.promotion_reports = [event["report"] for event in events["promotion_report"]]
        if promotion_report is not None:
            if "loss_window" not in promotion_report or promotion_report.get("dry_run") or not self.has_promotion:
                raise ValueError("--promotion-report is not the report of a promotion in this record")
            self.promotion_reports.append(promotion_report)
        self.claims = self.collect_claims()
        self.phases = self.list_phases()
        self.phase_starts = [time - PHASE_MARGIN_MILLIS for time, _ in self.phases]

    def get_site(self, event: dict) -> int:
        return self.nodes[event["node"]]["site"]

    def convert_unix_time(self, unix_seconds: float) -> float:
        """Returns the record's time, by the recorder's wall clock at the promotion."""
        return 1000 * (unix_seconds - self.unix_offset)

    def collect_claims(self) -> dict[tuple[str, int], Claims]:
        """Returns the claims by the source's name and the sink, from both ends and from both fields."""
        samples = defaultdict(list)
        for status in self.events["status"]:
            for sink in status["sinks"]:
                claimed_time = max(status["start"] - 1000 * sink["lag"],
                                   1000 * (sink["complete_through"] - status["unix_offset"]))
                samples[status["source"], sink["site"]].append((status["end"], claimed_time))
        return {key: Claims(value) for key, value in samples.items()}

    def get_loss_window(self, partition: int) -> tuple[float, float]:
        """Returns the intersection of all reported windows. It is empty without a report or with a lossless one."""
        if not self.promotion_reports or any(report["lossless"] for report in self.promotion_reports):
            return math.inf, -math.inf
        windows = [report["loss_window"] for report in self.promotion_reports]
        windows += [window for report in self.promotion_reports for window in report.get("partitions", [])
                    if window["partition"] == partition]
        start = max(parse_time(window["start"]) for window in windows)
        end = min(parse_time(window["end"]) if window["source_fenced"] else math.inf for window in windows)
        return self.convert_unix_time(start), self.convert_unix_time(end)

    def list_phases(self) -> list[tuple[int, str]]:
        """Returns the start and the description of each period between two faults."""
        phases = [(0, "start")]
        faults: list[list[dict]] = []
        for event in sorted(self.events["node_down"], key=lambda event: event["time"]):
            if not faults or event["time"] > faults[-1][0]["time"] + FAULT_SPAN_MILLIS:
                faults.append([])
            faults[-1].append(event)
        for fault in faults:
            nodes = [self.nodes[index] for index in {event["node"] for event in fault}]
            counts = Counter(f"{self.site_names[node['site']]} {node['zone']}".strip() for node in nodes)
            phases.append((fault[0]["time"],
                           "nodes down: " + ", ".join(f"{count} of {zone}" for zone, count in sorted(counts.items()))))
        node_fault_times = [time for time, _ in phases[1:]]
        phases += [(time, description) for time, description in self.list_link_changes()
                   if not any(-PHASE_MARGIN_MILLIS < time - fault < FAULT_SPAN_MILLIS for fault in node_fault_times)]
        if self.has_promotion:
            phases.append((self.last_sink_time, f"{self.site_names[self.last_source]} promoted"))
        return sorted(phases)

    def list_link_changes(self) -> list[tuple[int, str]]:
        """Returns the changes of the worst state that the first source reports for its sinks."""
        changes, previous_state = [], "streaming"
        for status in self.events["status"]:
            if self.get_site(status) == self.first_source and status["end"] < self.last_sink_time:
                states = {sink["state"] for sink in status["sinks"]}
                state = ("disconnected" if "disconnected" in states
                         else "catching up" if any(sink["lag"] > 2 for sink in status["sinks"]) else "streaming")
                if state != previous_state and (not changes or status["start"] > changes[-1][0] + FAULT_SPAN_MILLIS):
                    changes.append((status["start"], f"sinks {state}"))
                    previous_state = state
        return changes
