#!/usr/bin/env python3
"""Loads the writes to a prefix into SQLite, each exactly once, however often this program is killed.

    load_changes.py usage.db usage/ --partition 0/4 --from-cut 88412

It needs `cutline` on PATH, which reads CUTLINE_ENDPOINTS and the other variables of a client. Run one process for
each partition; they may share a database.

Each transaction stores whole cuts and the number of the last one, and a restart continues after that cut.
The database also stores the ID of the cluster, because another cluster has other writes under the same cut numbers.
`cutline changes --checkpoint` cannot do that here, because it does not know what the reader of its pipe has committed.
"""

import argparse
import base64
import json
import sqlite3
import subprocess
import sys
import time

COMMIT_INTERVAL_SECONDS = 0.2

# Writes wait in a temporary table, which SQLite spills to disk, so a cut may exceed the memory.
SCHEMA = """
CREATE TABLE IF NOT EXISTS progress (prefix, partition, cut, PRIMARY KEY (prefix, partition));
CREATE TABLE IF NOT EXISTS sources (prefix PRIMARY KEY, cluster_id);
CREATE TABLE IF NOT EXISTS changes (cut, revision, type, key, value, principal);
CREATE TEMPORARY TABLE pending AS SELECT * FROM changes LIMIT 0;
"""


def parse_partition(text: str) -> str:
    """Returns the one spelling under which the table progress stores a partition."""
    index, count = map(int, text.split("/"))
    return f"{index}/{count}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("database")
    parser.add_argument("prefix")
    parser.add_argument("--partition", type=parse_partition, default="0/1", metavar="I/N")
    parser.add_argument("--from-cut", type=int, default=0, help="where the first run starts (default: the first write)")
    parser.add_argument("--to-cut", type=int, help="the last cut (default: do not end)")
    return parser.parse_args()


def get_text_or_bytes(change: dict, name: str) -> "str | bytes":
    return change[name] if name in change else base64.b64decode(change[name + "_base64"])


def load_progress(database: sqlite3.Connection, arguments: argparse.Namespace) -> int:
    """Returns the last committed cut of the partition, or --from-cut before its first commit."""
    cuts = dict(database.execute("SELECT partition, cut FROM progress WHERE prefix = ?", (arguments.prefix,)))
    cuts.setdefault(arguments.partition, arguments.from_cut)
    if len({partition.partition("/")[2] for partition in cuts}) > 1:
        sys.exit(f"the partitions {sorted(cuts)} have different counts, so they would repeat writes; "
                 "end all of the stored count with one --to-cut, and pass that as --from-cut")
    return cuts[arguments.partition]


def change_partition_count(database: sqlite3.Connection, arguments: argparse.Namespace) -> None:
    """Replaces the progress of another partition count, if all its partitions have ended at --from-cut."""
    count = int(arguments.partition.partition("/")[2])
    with database:
        database.execute("BEGIN IMMEDIATE")
        cuts = dict(database.execute("SELECT partition, cut FROM progress WHERE prefix = ?", (arguments.prefix,)))
        ended = {f"{index}/{len(cuts)}": arguments.from_cut for index in range(len(cuts))}
        if cuts and len(cuts) != count and cuts == ended:
            database.execute("DELETE FROM progress WHERE prefix = ?", (arguments.prefix,))
            rows = [(arguments.prefix, f"{index}/{count}", arguments.from_cut) for index in range(count)]
            database.executemany("INSERT INTO progress VALUES (?, ?, ?)", rows)


def check_cluster(database: sqlite3.Connection, prefix: str, cluster_id: str) -> None:
    """Stores cluster_id as the source of prefix, and exits if that already has another."""
    database.execute("INSERT OR IGNORE INTO sources VALUES (?, ?)", (prefix, cluster_id))
    (expected_id,) = database.execute("SELECT cluster_id FROM sources WHERE prefix = ?", (prefix,)).fetchone()
    if cluster_id != expected_id:
        sys.exit(f"the database has the writes to {prefix!r} of cluster {expected_id}; load cluster {cluster_id} into a new one")


def commit_cuts(
    database: sqlite3.Connection, arguments: argparse.Namespace, cluster_id: str, committed_cut: int, last_cut: int
) -> None:
    """Moves the pending writes through last_cut to the table changes."""
    feed = (arguments.prefix, arguments.partition)
    with database:
        # This takes the write lock, so the progress cannot change after its check.
        database.execute("INSERT OR IGNORE INTO progress VALUES (?, ?, ?)", (*feed, committed_cut))
        check_cluster(database, arguments.prefix, cluster_id)
        if load_progress(database, arguments) != committed_cut:
            sys.exit(f"another process is loading partition {arguments.partition}")
        database.execute("UPDATE progress SET cut = ? WHERE prefix = ? AND partition = ?", (last_cut, *feed))
        database.execute("INSERT INTO changes SELECT * FROM pending WHERE cut <= ?", (last_cut,))
        database.execute("DELETE FROM pending")


def main() -> int:
    arguments = parse_arguments()
    database = sqlite3.connect(arguments.database, timeout=60)
    database.executescript(SCHEMA)
    change_partition_count(database, arguments)
    committed_cut = completed_cut = load_progress(database, arguments)
    command = ["cutline", "changes", "--output=json", f"--partition={arguments.partition}", f"--from-cut={committed_cut}"]
    if arguments.to_cut is not None:
        command.append(f"--to-cut={arguments.to_cut}")

    next_commit_time = 0
    with subprocess.Popen([*command, "--", arguments.prefix], stdout=subprocess.PIPE) as feed:
        for line in feed.stdout:
            change = json.loads(line)
            if change["type"] != "end_of_cut":
                key, value = get_text_or_bytes(change, "key"), get_text_or_bytes(change, "value")
                row = (change["cut"], change["revision"], change["type"], key, value, change["principal"])
                database.execute("INSERT INTO pending VALUES (?, ?, ?, ?, ?, ?)", row)
                continue
            completed_cut, cluster_id = change["cut"], change["cluster_id"]
            if time.monotonic() >= next_commit_time:
                commit_cuts(database, arguments, cluster_id, committed_cut, completed_cut)
                committed_cut = completed_cut
                next_commit_time = time.monotonic() + COMMIT_INTERVAL_SECONDS
    # A start that the cluster has refused, such as an expired cut, must not be stored.
    if completed_cut != committed_cut:
        commit_cuts(database, arguments, cluster_id, committed_cut, completed_cut)
    return feed.returncode


if __name__ == "__main__":
    sys.exit(main())
