"""Checks the history of one key group against the promises.

A state's version is the pair of its counters, as one integer. Versions are totally ordered, and each
write increments one, so a site's history is linearizable exactly if each version has one write and no
operation sees a lower version than one that ended before it started.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from .record_file import (BLOCK_SECONDS, FINAL_READ, FIRST_SOURCE_WRITE, PROMOTED_SOURCE_WRITE, REFUSED, SUCCEEDED,
                          UNKNOWN, Operation)
from .timeline import Timeline

CHECKS = ("durable_writes", "linearizable_source", "monotonic_sink_reads", "only_written_values",
          "whole_transactions", "lag_never_understated", "loss_within_window", "promotion_keeps_shown_writes",
          "convergence")
PROMOTED_UNIT = 1 << 32
MAX_EXAMPLE_COUNT = 3
# Near the end of an incomplete record, a read can show a write that is in no block yet.
INCOMPLETE_MARGIN_MILLIS = 1000 * (BLOCK_SECONDS + 10)


def get_read_version(operation: Operation) -> int:
    return operation.promoted_count * PROMOTED_UNIT + operation.first_count


def get_increment(write: Operation) -> int:
    return PROMOTED_UNIT if write.kind == PROMOTED_SOURCE_WRITE else 1


def get_end(operation: Operation) -> int:
    return operation.start + operation.duration


def format_version(version: int) -> str:
    return f"{version % PROMOTED_UNIT}+{version // PROMOTED_UNIT}"


class Findings:
    """The results of some groups. `assertion_counts` shows that a check had something to check."""

    def __init__(self) -> None:
        self.assertion_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.lost_write_times: list[int] = []
        self.max_understatement_millis = -math.inf

    def add_violation(self, check: str, message: str) -> None:
        self.violation_counts[check] += 1
        if len(self.examples[check]) < MAX_EXAMPLE_COUNT:
            self.examples[check].append(message)

    def merge_findings(self, other: "Findings") -> None:
        self.assertion_counts.update(other.assertion_counts)
        self.violation_counts.update(other.violation_counts)
        for check, examples in other.examples.items():
            self.examples[check] = (self.examples[check] + examples)[:MAX_EXAMPLE_COUNT]
        self.lost_write_times += other.lost_write_times
        self.max_understatement_millis = max(self.max_understatement_millis, other.max_understatement_millis)


class GroupChecker:
    def __init__(self, timeline: Timeline, group: int, operations: list[Operation]) -> None:
        self.timeline = timeline
        self.group = group
        self.findings = Findings()
        self.writes = {operation.write_id: operation for operation in operations if operation.write_id}
        self.successes = [operation for operation in operations if operation.outcome == SUCCEEDED]
        if not timeline.is_complete and operations:
            last_time = operations[-1].start - INCOMPLETE_MARGIN_MILLIS
            self.successes = [operation for operation in self.successes if get_end(operation) < last_time]
        self.acknowledged_writes = [operation for operation in self.successes if operation.write_id]
        self.versions_by_id = {0: 0}
        # The last version of the first source that the promoted site has; None if it has answered nothing.
        self.fork_version = next((operation.first_count for operation in reversed(self.successes)
                                  if operation.site == timeline.last_source
                                  and operation.start >= timeline.promotion_time), None)

    def check_group(self) -> Findings:
        self.check_written_values()
        for site in range(len(self.timeline.site_names)):
            operations = [operation for operation in self.successes if operation.site == site]
            self.check_order(site, operations)
            self.check_lag(site, operations)
        if self.fork_version is not None:
            self.check_promotion()
        if self.timeline.is_complete:
            self.check_convergence()
        return self.findings

    def add_violation(self, check: str, operation: Operation, problem: str) -> None:
        action = f"write {operation.write_id}" if operation.write_id else "a read"
        node = self.timeline.nodes[operation.node]["name"] if operation.node >= 0 else "no node"
        self.findings.add_violation(check, (
            f"group {self.group}, partition {self.group % self.timeline.partition_count}: {action} at {node}"
            f" from {operation.start} to {get_end(operation)} ms {problem}"))

    def check_written_values(self) -> None:
        """Writes and versions correspond one to one, and only a write that was sent and not refused has one."""
        ids_by_version = {0: 0}

        def assign_version(operation: Operation, write_id: int, version: int, conflict_check: str) -> None:
            if self.versions_by_id.setdefault(write_id, version) != version:
                self.add_violation("only_written_values", operation, (
                    f"shows write {write_id} as version {format_version(version)},"
                    f" and another as {format_version(self.versions_by_id[write_id])}"))
            elif ids_by_version.setdefault(version, write_id) != write_id:
                self.add_violation(conflict_check, operation, (
                    f"shows version {format_version(version)} from write {write_id},"
                    f" and another from write {ids_by_version[version]}"))

        for write in self.acknowledged_writes:
            assign_version(write, write.write_id, get_read_version(write) + get_increment(write), "durable_writes")
        for operation in self.successes:
            write = self.writes.get(operation.read_id)
            if operation.read_id and (write is None or write.outcome == REFUSED or write.start > get_end(operation)):
                self.add_violation("only_written_values", operation,
                                   f"shows write {operation.read_id}, which was refused or not yet sent")
            elif self.versions_by_id.get(operation.read_id) != (version := get_read_version(operation)):
                assign_version(operation, operation.read_id, version, "only_written_values")
        for kind, counter in [(FIRST_SOURCE_WRITE, "first_count"), (PROMOTED_SOURCE_WRITE, "promoted_count")]:
            sent_count = sum(write.kind == kind and write.outcome != REFUSED for write in self.writes.values())
            for operation in self.successes[-1:] + self.acknowledged_writes[-1:]:
                if getattr(operation, counter) > sent_count:
                    self.add_violation("only_written_values", operation,
                                       f"counts {getattr(operation, counter)} writes, but {sent_count} were sent")
        self.findings.assertion_counts.update(
            only_written_values=len(self.successes), whole_transactions=len(self.successes))

    def check_order(self, site: int, operations: list[Operation]) -> None:
        """No operation sees a lower version than one that the site had returned or acknowledged before its start."""
        timeline = self.timeline
        results = sorted((get_end(operation), get_read_version(operation) + get_increment(operation)
                          if operation.write_id else get_read_version(operation)) for operation in operations)
        end_times = [end for end, _ in results]
        least_versions = [0, *itertools.accumulate((version for _, version in results), max)]
        starts = [(operation, get_read_version(operation)) for operation in operations]
        starts += [(write, self.versions_by_id[write.write_id] - get_increment(write)) for write in self.writes.values()
                   if write.site == site and write.outcome == UNKNOWN and write.write_id in self.versions_by_id]
        counts = self.findings.assertion_counts
        for operation, version in starts:
            least_version = least_versions[bisect.bisect_left(end_times, operation.start)]
            if operation.write_id:
                check = "durable_writes"
            elif site == timeline.first_source and get_end(operation) >= timeline.last_sink_time:
                check = "monotonic_sink_reads"
                if least_version < PROMOTED_UNIT:  # A former source takes back its lost writes when it rejoins.
                    least_version = min(least_version, self.fork_version or 0)
            elif site == timeline.first_source or (
                    site == timeline.last_source and operation.start > timeline.promotion_time):
                check = "durable_writes" if operation.kind == FINAL_READ else "linearizable_source"
            else:
                check = "monotonic_sink_reads"
            counts[check] += 1
            if version < least_version:
                self.add_violation(check, operation, (
                    f"saw version {format_version(version)} after the site had shown {format_version(least_version)}"))

    def is_lost(self, write: Operation) -> bool:
        return (self.fork_version is not None and write.kind == FIRST_SOURCE_WRITE
                and write.first_count >= self.fork_version)

    def check_lag(self, site: int, operations: list[Operation]) -> None:
        """A read has every write that was acknowledged before a time that `status` had claimed for its site."""
        timeline = self.timeline
        for source in {timeline.first_source, timeline.last_source} - {site}:
            claims = timeline.claims.get((timeline.site_names[source], site))
            if claims is None or (source != timeline.first_source and self.fork_version is None):
                continue
            writes = sorted((get_read_version(write) + get_increment(write), get_end(write))
                            for write in self.acknowledged_writes
                            if (write.site == source if source == timeline.first_source else not self.is_lost(write)))
            versions = [version for version, _ in writes]
            # Element i is the first acknowledgement among the writes from versions[i] on.
            missing_times = [*itertools.accumulate((end for _, end in reversed(writes)), min, initial=math.inf)][::-1]
            for operation in operations:
                if (claimed_time := claims.get_claimed_time(operation.start)) < 0:
                    continue
                self.findings.assertion_counts["lag_never_understated"] += 1
                missing_time = missing_times[bisect.bisect_right(versions, get_read_version(operation))]
                if claimed_time - missing_time > self.findings.max_understatement_millis:
                    self.findings.max_understatement_millis = claimed_time - missing_time
                if claimed_time - missing_time > timeline.tolerance_millis:
                    self.add_violation("lag_never_understated", operation, (
                        f"lacks a write that was acknowledged at {missing_time} ms,"
                        f" although status had claimed all before {claimed_time:.0f} ms"))

    def check_promotion(self) -> None:
        """The promoted site continues one version, keeps what any sink has shown, and lacks only its window."""
        timeline, counts = self.timeline, self.findings.assertion_counts
        for operation in self.successes:
            if operation.promoted_count and operation.first_count != self.fork_version:
                self.add_violation("only_written_values", operation, (
                    f"saw version {format_version(get_read_version(operation))},"
                    f" but the promoted site continues {format_version(self.fork_version)}"))
            elif operation.site != timeline.first_source:
                counts["promotion_keeps_shown_writes"] += 1
                if operation.first_count > self.fork_version:
                    self.add_violation("promotion_keeps_shown_writes", operation,
                                       f"saw write {operation.read_id}, which the promoted site lacks")
        start, end = timeline.get_loss_window(self.group % timeline.partition_count)
        for write in self.acknowledged_writes:
            counts["loss_within_window"] += write.kind == FIRST_SOURCE_WRITE
            if self.is_lost(write):
                self.findings.lost_write_times.append(get_end(write))
                if get_end(write) < start - timeline.tolerance_millis or write.start > end + timeline.tolerance_millis:
                    self.add_violation("loss_within_window", write,
                                       f"is lost, but the reported window is from {start:.0f} to {end:.0f} ms")

    def check_convergence(self) -> None:
        """Every remaining site answers, and all its replicas that do so have the source's last version."""
        timeline = self.timeline
        reads = [operation for operation in self.successes if operation.kind == FINAL_READ]
        for site in {timeline.last_source, *timeline.remaining_sites} - {read.site for read in reads}:
            self.findings.add_violation(
                "convergence", f"group {self.group}: no node of {timeline.site_names[site]} answered the final read")
        expected_version = max((get_read_version(read) for read in reads if read.site == timeline.last_source),
                               default=None)
        for read in reads if expected_version is not None else []:
            self.findings.assertion_counts["convergence"] += 1
            if get_read_version(read) != expected_version:
                self.add_violation("convergence", read, (
                    f"saw version {format_version(get_read_version(read))},"
                    f" but the source ends with {format_version(expected_version)}"))
