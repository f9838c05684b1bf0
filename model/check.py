#!/usr/bin/env python3
"""Runs Spin on the model and prints one Markdown table row per search.

Exit code 1: a scenario has a violation or an incomplete search, or a removed rule has no violation.
"""

import argparse
import concurrent.futures
import dataclasses
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

MODEL_DIRECTORY = pathlib.Path(__file__).resolve().parent
UNPREFIXED_MACROS = ("SITE_COUNT", "GROUP_COUNT", "WRITTEN_KEYS", "CANDIDATES", "INITIAL_MEMBERS", "PARTITION_COUNT")


@dataclasses.dataclass(frozen=True)
class Search:
    name: str
    bounds: str
    macro: str = ""
    expects_violation: bool = False
    model_name: str = "takeover.pml"


SCENARIOS = [
    Search("promotions", "WRITES=2 PROMOTIONS=3"),
    Search("three_writes", "WRITES=3 PROMOTIONS=2 PURGES=1"),
    Search("partial_repair", "WRITES=2 PROMOTIONS=2 FORCED=1 PARTIAL_REPAIRS=1"),
    Search("two_groups", "GROUP_COUNT=2 WRITES=2 PROMOTIONS=2 FORCED=1"),
    Search("forced_purge", "WRITES=2 PROMOTIONS=2 FORCED=2 PURGES=1 RESOLUTIONS=1"),
    Search("forced_three_writes", "WRITES=3 PROMOTIONS=1 FORCED=1 PURGES=1 PARTIAL_REPAIRS=1 RESOLUTIONS=2"),
    Search("forced_three_promotions", "WRITES=1 PROMOTIONS=3 FORCED=3"),
    Search("membership", "WRITES=1 PROMOTIONS=2 FORCED=1 MEMBERSHIP_CHANGES=2"),
    Search("membership_two_writes", "WRITES=2 PROMOTIONS=2 MEMBERSHIP_CHANGES=2"),
    Search("wipe_restore", "WRITES=1 PROMOTIONS=2 FORCED=1 WIPES=1 BACKUPS=1"),
    Search("wipe_two_writes", "WRITES=2 PROMOTIONS=2 WIPES=1"),
    Search("restore_two_wipes", "WRITES=2 PROMOTIONS=1 FORCED=1 WIPES=2 BACKUPS=1"),
    Search("membership_restore", "WRITES=1 PROMOTIONS=1 FORCED=1 MEMBERSHIP_CHANGES=2 WIPES=1 BACKUPS=1"),
    Search("two_sites", "SITE_COUNT=2 WRITES=2 PROMOTIONS=2 FORCED=2 WIPES=1 BACKUPS=1"),
    Search("two_partitions", "GROUP_COUNT=2 PARTITION_COUNT=2 WRITES=1 PROMOTIONS=2 FORCED=1"),
    Search("older_disks", "WRITES=3 PROMOTIONS=1 FORCED=1 ROLLBACKS=1"),
    Search("four_sites", "SITE_COUNT=4 WRITES=1 PROMOTIONS=2 FORCED=1"),
]

REMOVED_RULES = [
    Search(rule.lower(), bounds, "WITHOUT_" + rule, True)
    for rule, bounds in [
        ("STAGING", "WRITES=2 PROMOTIONS=1 PARTIAL_REPAIRS=1"),
        ("POSITION_ORDER", "WRITES=2 PROMOTIONS=0 PARTIAL_REPAIRS=1"),
        ("SINK_FENCE", "WRITES=1 PROMOTIONS=1"),
        ("SOURCE_FENCE", "WRITES=1 PROMOTIONS=1"),
        ("QUORUM", "WRITES=1 PROMOTIONS=1 WIPES=1"),
        ("CATCH_UP", "WRITES=1 PROMOTIONS=1"),
        ("ATOMIC_FORK", "WRITES=1 PROMOTIONS=2"),
        ("KNOWN_EPOCHS", "WRITES=1 PROMOTIONS=2"),
        ("FORCED_LEVEL", "WRITES=1 PROMOTIONS=2 FORCED=1"),
        ("EXPORT", "WRITES=1 PROMOTIONS=1"),
        ("QUARANTINE", "WRITES=1 PROMOTIONS=1 FORCED=1"),
        ("TOMBSTONE_HORIZON", "WRITES=1 PROMOTIONS=1 FORCED=1 PURGES=1"),
        ("SHOWN_POSITION", "WRITES=1 PROMOTIONS=2 FORCED=1"),
        ("QUARANTINE_BLOCKS_FORK", "WRITES=1 PROMOTIONS=2 FORCED=1"),
        ("RELEASE_POSITION", "WRITES=2 PROMOTIONS=1 FORCED=1 RESOLUTIONS=1"),
        ("OPERATOR_APPLY", "SITE_COUNT=4 WRITES=3 PROMOTIONS=1 FORCED=1 RESOLUTIONS=1 WRITTEN_KEYS=2 CANDIDATES=2"),
        ("ASYNCHRONOUS_WRITES", "WRITES=1 PROMOTIONS=0"),
        ("WRITES_DURING_RAISE", "WRITES=0 PROMOTIONS=1"),
        ("RECOVERY", "WRITES=1 PROMOTIONS=2 FORCED=2"),
        ("RESTART_MARKER", "WRITES=2 PROMOTIONS=1 ROLLBACKS=1"),
        ("POSITION_OF_EMPTY_GROUP", "WRITES=2 PROMOTIONS=1 PARTIAL_REPAIRS=1"),
        ("HISTORY_TREE", "GROUP_COUNT=2 WRITES=0 PROMOTIONS=2 FORCED=1"),
        ("SHOWN_POSITION_AFTER_DRAIN", "WRITES=1 PROMOTIONS=2 FORCED=1"),
        ("VOTER_DRAIN", "WRITES=1 PROMOTIONS=2 WIPES=1"),
        ("SOURCE_ANSWER", "SITE_COUNT=5 WRITES=1 PROMOTIONS=1 WRITTEN_KEYS=2 CANDIDATES=2"),
        ("EVERY_SOURCE", "SITE_COUNT=5 WRITES=1 PROMOTIONS=2 WRITTEN_KEYS=2 CANDIDATES=66"),
        ("LEARNER", "WRITES=1 PROMOTIONS=1 WIPES=1"),
        ("ADMISSION_ROUND", "WRITES=1 PROMOTIONS=1 WIPES=1"),
        ("SINGLE_LEARNER", "WRITES=1 PROMOTIONS=1 WIPES=2"),
        ("RECONCILIATION", "WRITES=1 PROMOTIONS=1 FORCED=1 WIPES=1"),
        ("SHOWN_POSITION_AT_ADMISSION", "WRITES=1 PROMOTIONS=1 FORCED=1 WIPES=1"),
        ("VOTER_DONORS", "WRITES=1 PROMOTIONS=2 FORCED=1 MEMBERSHIP_CHANGES=1 WIPES=1 WRITTEN_KEYS=2 CANDIDATES=18"),
        ("MEMBER_CHECK", "WRITES=1 PROMOTIONS=1 FORCED=1 MEMBERSHIP_CHANGES=1"),
        ("REPAIR_BEFORE_ADDITION", "WRITES=1 PROMOTIONS=3 FORCED=1 MEMBERSHIP_CHANGES=2 WRITTEN_KEYS=2 CANDIDATES=532"),
        ("SERVED_EPOCH",
         "INITIAL_MEMBERS=3 WRITES=1 PROMOTIONS=2 FORCED=2 MEMBERSHIP_CHANGES=2 WIPES=1 WRITTEN_KEYS=2 CANDIDATES=66"),
        ("COMMITTED_MEMBERS", "WRITES=1 PROMOTIONS=2 MEMBERSHIP_CHANGES=2"),
        ("NEWEST_MEMBERS",
         "SITE_COUNT=4 INITIAL_MEMBERS=7 WRITES=1 PROMOTIONS=2 MEMBERSHIP_CHANGES=2 WRITTEN_KEYS=2 CANDIDATES=51"),
    ]
]

# No scenario includes the bounds of these searches, so each is repeated with all rules.
SCENARIOS += [
    Search("control_" + search.name, search.bounds) for search in REMOVED_RULES if "CANDIDATES" in search.bounds
]

SCENARIOS += [
    Search("lease", "PROMOTIONS=2 ROUNDS=3", model_name="lease.pml"),
    Search("lease_wipe", "PROMOTIONS=2 ROUNDS=2 WIPES=1", model_name="lease.pml"),
    Search("lease_replacement", "PROMOTIONS=1 ROUNDS=3 WIPES=1 REPLACEMENTS=1", model_name="lease.pml"),
    Search("confirmation", "WRITES=2 PROMOTIONS=3", model_name="confirmation.pml"),
    Search("confirmation_two_sites", "INITIAL_MEMBERS=3 WRITES=2 PROMOTIONS=2", model_name="confirmation.pml"),
    Search("confirmation_members", "WRITES=2 PROMOTIONS=1 MEMBERSHIP_CHANGES=4", model_name="confirmation.pml"),
]

REMOVED_RULES += [
    Search("lease_" + rule.lower(), bounds, "WITHOUT_" + rule, True, "lease.pml")
    for rule, bounds in [
        ("LEASE", "PROMOTIONS=1 ROUNDS=0"),
        ("READ_INDEX", "PROMOTIONS=1 ROUNDS=2"),
        ("REQUEST_TIME", "PROMOTIONS=1 ROUNDS=2"),
        ("DRIFT_MARGIN", "PROMOTIONS=1 ROUNDS=1"),
        ("UNKNOWN_VOTE", "PROMOTIONS=1 ROUNDS=2 WIPES=1"),
        ("RELEASE_EPOCH", "PROMOTIONS=2 ROUNDS=2"),
        ("LEASE_EPOCH", "PROMOTIONS=2 ROUNDS=1"),
        ("VOTER_GRANT", "PROMOTIONS=1 ROUNDS=3 WIPES=1 REPLACEMENTS=1"),
        ("BACKUP_LEASE", "PROMOTIONS=1 ROUNDS=1"),
    ]
]
REMOVED_RULES += [
    Search("confirmation_" + rule.lower(), bounds, "WITHOUT_" + rule, True, "confirmation.pml")
    for rule, bounds in [
        ("CATCH_UP_BARRIER", "WRITES=1 PROMOTIONS=1 MEMBERSHIP_CHANGES=3"),
        ("COPY_BEFORE_REMOVAL", "WRITES=1 PROMOTIONS=1 MEMBERSHIP_CHANGES=1"),
        ("FORK_CONFIRMATION", "WRITES=1 PROMOTIONS=2"),
        ("FORCE_FOR_UNCONFIRMED", "INITIAL_MEMBERS=3 WRITES=1 PROMOTIONS=2"),
    ]
]


def build_definitions(search: Search) -> list[str]:
    bounds = [bound if bound.startswith(UNPREFIXED_MACROS) else "MAX_" + bound for bound in search.bounds.split()]
    return ["-D" + definition for definition in bounds + search.macro.split()]


def run_command(arguments: list[str], directory: str) -> str:
    return subprocess.run(arguments, cwd=directory, capture_output=True, text=True, check=True).stdout


def format_trace(replay_output: str) -> str:
    steps = [line for line in replay_output.splitlines() if re.match(r" *[a-z][a-z ]+ [a-z]+=\d", line)]
    return "\n".join(steps) + "\n"


def run_search(search: Search, memory_mib: int, trace_directory: pathlib.Path | None) -> tuple[str, bool]:
    """Returns the table row of search, and whether the result is the expected one."""
    definitions = build_definitions(search)
    with tempfile.TemporaryDirectory() as directory:
        for path in MODEL_DIRECTORY.glob("*.pml"):
            shutil.copy(path, directory)
        run_command(["spin", *definitions, "-a", search.model_name], directory)
        run_command(
            ["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DHC4", f"-DMEMLIM={memory_mib}", "-o", "pan", "pan.c"],
            directory)
        hash_table_option = "-w24" if search.expects_violation else "-w26"
        output = subprocess.run(
            ["./pan", "-m2000", hash_table_option], cwd=directory, capture_output=True, text=True).stdout
        violation = re.search(r"assertion violated (\w+)", output)
        if violation and trace_directory:
            replay = subprocess.run(
                ["spin", *definitions, "-t", "-T", search.model_name], cwd=directory, capture_output=True, text=True)
            trace_path = trace_directory / f"{search.macro.lower() or search.name}.txt"
            trace_path.write_text(f"{search.bounds}\n\n{format_trace(replay.stdout)}\nViolated: {violation[1]}\n")
    state_count = float(re.search(r"([\d.e+]+) states, stored", output)[1])
    is_complete = "errors: 0" in output and "not completed" not in output and "too small" not in output
    result = f"`{violation[1]}`" if violation else "no violation" if is_complete else "incomplete"
    is_expected = bool(violation) if search.expects_violation else is_complete
    row = f"| {search.macro or search.name} | {search.bounds} | {state_count:,.0f} | {result} |"
    return row, is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scenarios, rules, or the names of searches; default: all")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--memory-mib", type=int, default=6000, help="limit of each search")
    parser.add_argument("--trace-directory", type=pathlib.Path, help="receives the counterexamples")
    options = parser.parse_args()
    names = options.names or ["scenarios", "rules"]
    searches = [search for search in SCENARIOS if "scenarios" in names or search.name in names]
    searches += [search for search in REMOVED_RULES if "rules" in names or search.name in names]
    if not searches:
        parser.error(f"no search matches names={names}")
    if options.trace_directory:
        options.trace_directory.mkdir(parents=True, exist_ok=True)
    failure_count = 0
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        futures = [executor.submit(run_search, search, options.memory_mib, options.trace_directory)
                   for search in searches]
        for future in concurrent.futures.as_completed(futures):
            row, is_expected = future.result()
            failure_count += not is_expected
            print(row if is_expected else row + " UNEXPECTED", flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
