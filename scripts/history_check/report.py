"""The `verify` step: runs the checks on all cores, and measures what the clients experienced."""

import bisect
import math
from collections import Counter, defaultdict

from .checks import CHECKS, Findings, GroupChecker, get_end
from .record_file import FINAL_READ, PROMOTED_SOURCE_WRITE, SUCCEEDED, Operation, Record
from .recorder import parse_time
from .session import PROCESSES
from .timeline import Timeline
from .workload import GROUPS_PER_PARTITION

PROMOTION_CHECKS = ("loss_within_window", "promotion_keeps_shown_writes")
# Failures this close to the end of the load had no time to recover.
STOP_MARGIN_MILLIS = 1000

# The pool's processes inherit this pair, which is too large to send to them.
inherited_input: tuple[Record, Timeline]


def measure_waits(timeline: Timeline, operations: list[Operation]) -> dict[tuple[int, str], float]:
    """Returns, by phase and kind of request, the longest time from a request to its or a later one's success."""
    waits: dict[tuple[int, str], float] = {}
    success_times: dict[str, float] = defaultdict(lambda: math.inf)
    read_names = [f"reads at {name}" for name in timeline.site_names]
    stop_time = timeline.events["stop"][0]["time"] if timeline.events["stop"] else operations[-1].start
    for operation in reversed(operations):
        name = "writes" if operation.write_id else read_names[operation.site]
        if operation.outcome == SUCCEEDED:
            success_times[name] = min(success_times[name], get_end(operation))
        if operation.kind != FINAL_READ and operation.start < stop_time - STOP_MARGIN_MILLIS:
            key = bisect.bisect_right(timeline.phase_starts, operation.start) - 1, name
            waits[key] = max(waits.get(key, 0), success_times[name] - operation.start)
    return waits


def evaluate_group(group: int) -> tuple[Findings, dict, float, Counter]:
    record, timeline = inherited_input
    operations = record.list_operations(group)
    is_hot = group < timeline.partition_count and operations
    first_write_time = min((get_end(operation) for operation in operations
                            if operation.kind == PROMOTED_SOURCE_WRITE and operation.outcome == SUCCEEDED),
                           default=math.inf)
    return (GroupChecker(timeline, group, operations).check_group(),
            measure_waits(timeline, operations) if is_hot else {}, first_write_time,
            Counter((bool(operation.write_id), operation.outcome) for operation in operations))


def convert_to_seconds(millis: float) -> float | None:
    return round(millis / 1000, 3) if math.isfinite(millis) else None


def summarize_millis(values: list[float]) -> dict:
    """Returns seconds, or None for a time that never ended."""
    values = sorted(values)
    return {name: convert_to_seconds(values[max(0, math.ceil(fraction * len(values)) - 1)])
            for name, fraction in [("first", 0), ("median", 0.5), ("p90", 0.9), ("last", 1)]}


def create_report(record: Record, timeline: Timeline, promotion_unix_seconds: float | None) -> dict:
    global inherited_input
    inherited_input = record, timeline
    findings, waits, first_write_times, outcome_counts = Findings(), defaultdict(list), [], Counter()
    with PROCESSES.Pool(4) as pool:
        for group_findings, group_waits, first_write_time, counts in pool.imap(
                evaluate_group, range(timeline.partition_count * GROUPS_PER_PARTITION)):
            findings.merge_findings(group_findings)
            for key, wait in group_waits.items():
                waits[key].append(wait)
            first_write_times.append(first_write_time)
            outcome_counts += counts
    events = record.events
    for event in events["invalid_reply"]:
        findings.add_violation(
            "promotion_keeps_shown_writes" if event["reply"].strip("'\"").startswith("DIVERGED") else "whole_transactions",
            f"group {event['group']}: {event['node']} returned {event['reply']} at {event['time']} ms")
    checks = {name: {"assertion_count": findings.assertion_counts[name],
                     "violation_count": findings.violation_counts[name], "examples": findings.examples[name]}
              for name in CHECKS
              if timeline.has_promotion or name not in PROMOTION_CHECKS or findings.violation_counts[name]}
    is_complete = timeline.is_complete and all(check["assertion_count"] for check in checks.values())
    return {
        "verdict": "failed" if findings.violation_counts else "passed" if is_complete else "incomplete",
        "start_unix_time": timeline.start["unix_offset"],
        "partition_count": timeline.partition_count,
        "write_interval_seconds": timeline.start["interval_seconds"],
        "operation_counts": {
            name: {outcome_name: outcome_counts[is_write, outcome]
                   for outcome, outcome_name in enumerate(["succeeded", "refused", "unknown"])}
            for name, is_write in [("writes", True), ("reads", False)]},
        "error_counts": sum((Counter(event["error_counts"]) for event in events["load_end"]), Counter()),
        "compared_sites": [timeline.site_names[site] for site in timeline.remaining_sites],
        "checks": checks,
        "max_lag_understatement_seconds": convert_to_seconds(findings.max_understatement_millis),
        "max_clock_offset_seconds": max((event["offset"] for event in events["clock"]), default=None),
        "recorder_stalls": [{"start_seconds": event["time"] / 1000, "seconds": event["duration"] / 1000}
                            for event in events["recorder_stall"]],
        "phases": [{"start_seconds": time / 1000, "description": description,
                    "longest_wait_seconds": {name: summarize_millis(values)
                                             for (phase, name), values in sorted(waits.items()) if phase == index}}
                   for index, (time, description) in enumerate(timeline.phases)],
        "promotion": describe_promotion(
            timeline, findings.lost_write_times, first_write_times[:timeline.partition_count], promotion_unix_seconds),
    }


def describe_promotion(timeline: Timeline, lost_write_times: list[int], first_write_times: list[float],
                       promotion_unix_seconds: float | None) -> dict | None:
    if not timeline.has_promotion:
        return None
    start = timeline.convert_unix_time(promotion_unix_seconds) if promotion_unix_seconds else timeline.last_sink_time
    window_starts = [parse_time(report["loss_window"]["start"]) for report in timeline.promotion_reports]
    return {
        "site": timeline.site_names[timeline.last_source],
        "measured_from": "--promoted-at" if promotion_unix_seconds else "its last status as a sink",
        "start_seconds": convert_to_seconds(start),
        "first_write_seconds": summarize_millis([time - start for time in first_write_times]),
        "lost_write_count": len(lost_write_times),
        "first_lost_write_seconds": convert_to_seconds(min(lost_write_times, default=math.inf)),
        "last_lost_write_seconds": convert_to_seconds(max(lost_write_times, default=math.inf)),
        "window_start_seconds": convert_to_seconds(timeline.convert_unix_time(max(window_starts, default=math.inf))),
    }


def format_summary(summary: dict, names: tuple = ("median", "p90", "last")) -> str:
    return " / ".join("never" if summary[name] is None else f"{summary[name]:.2f}" for name in names)


def format_report(report: dict) -> str:
    lines = [f"{name}: " + ", ".join(f"{count:,} {outcome}" for outcome, count in counts.items())
             for name, counts in report["operation_counts"].items()]
    lines += ["", "Longest wait for a success in seconds, by partition (median / 90% / last):"]
    for phase in report["phases"]:
        lines.append(f"{phase['start_seconds']:8.1f} s  {phase['description']}")
        lines += [f"{'':12}{name:18}{format_summary(summary)}"
                  for name, summary in phase["longest_wait_seconds"].items()]
    if promotion := report["promotion"]:
        lines += [
            "", f"First write of a partition at {promotion['site']}, from {promotion['measured_from']}"
            f" (first / median / 90% / last): "
            + format_summary(promotion["first_write_seconds"], ("first", "median", "p90", "last")) + " s",
            f"Acknowledged writes lost: {promotion['lost_write_count']}"
            + (f", from {promotion['first_lost_write_seconds']} to {promotion['last_lost_write_seconds']} s"
               if promotion["lost_write_count"] else "")
            + f"; the reported window starts at {promotion['window_start_seconds']} s"]
    stalls = [stall["seconds"] for stall in report["recorder_stalls"]]
    lines += ["", f"Claimed time of status minus the oldest missing write: at most"
              f" {report['max_lag_understatement_seconds']} s",
              f"Largest proven clock offset of a node: {report['max_clock_offset_seconds']} s",
              f"Stalls of the recorder: {len(stalls)}, the longest {max(stalls, default=0)} s",
              f"Sites compared at the end: {', '.join(report['compared_sites'])}", ""]
    for name, check in report["checks"].items():
        lines.append(f"{name:30}{check['assertion_count']:>11,} checked{check['violation_count']:>9,} violated")
        lines += [f"    {example}" for example in check["examples"]]
    return "\n".join([*lines, "", f"Verdict: {report['verdict']}"])
