"""Runs examples/java-sqlite-consumer through faults, and compares it with the ledger's record.

Usage: check_sqlite_consumer.py JAVA JAR. It runs in an unpacked release whose directory `cluster`
is running, with one group and the application consumers 1 and 2.
"""

import json
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

DATABASE = Path("effects.db")
COMMAND_LOG = Path("commands.jsonl")
CONSUMER = [
    sys.argv[1],
    "-XX:TieredStopAtLevel=1",
    "-Dfile.encoding=US-ASCII",  # As without a UTF-8 locale.
    "-jar",
    sys.argv[2],
    "cluster",
    "1",
    str(DATABASE),
]
TIMEOUT_SECONDS = 120


def run_fenceline(*arguments: str, directory: str = "cluster") -> str:
    command = ["bin/fenceline", *arguments, f"--directory={directory}"]
    return subprocess.check_output(command, text=True)


def execute_sql(statement: str, database: Path = DATABASE) -> list[Any]:
    with closing(sqlite3.connect(database, timeout=TIMEOUT_SECONDS)) as connection, connection:
        return connection.execute(statement).fetchall()


def count_effects(condition: str = "true") -> int:
    return int(execute_sql(f"SELECT count(*) FROM effects WHERE {condition}")[0][0])


def read_executed_ids() -> list[int]:
    return [json.loads(line)["id"] for line in COMMAND_LOG.read_text().splitlines()]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"no progress within {TIMEOUT_SECONDS} s"
        time.sleep(0.01)


@contextmanager
def run_until_sigkill() -> Iterator[None]:
    with COMMAND_LOG.open("a") as log, subprocess.Popen([*CONSUMER, "run"], stdout=log) as process:
        try:
            yield
        finally:
            process.kill()


def assert_run_fails(expected_error: str) -> None:
    with COMMAND_LOG.open("a") as log:
        result = subprocess.run(
            [*CONSUMER, "run"],
            stdout=log,
            stderr=subprocess.PIPE,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
    assert result.returncode == 1, result
    assert expected_error in result.stderr, result


def kill_during_commands() -> None:
    log_size = COMMAND_LOG.stat().st_size
    with run_until_sigkill():
        wait_until(lambda: COMMAND_LOG.stat().st_size > log_size)


def read_ledger_effects() -> list[tuple[str, str, int, str]]:
    lines = map(json.loads, run_fenceline("external", "record", "--group=0").splitlines())
    return [
        (line["branch_id"], effect["resource"], effect["version"], effect["op"])
        for line in lines
        for effect in line.get("effects", [])
    ]


def run_until_equal_to_ledger() -> None:
    query = "SELECT branch_id, resource, version, op FROM effects ORDER BY id"
    with run_until_sigkill():
        wait_until(lambda: read_ledger_effects() == execute_sql(query))
        wait_until(lambda: count_effects("command_state = 'PENDING'") == 0)


def check_crashes_under_load() -> None:
    kill_count = 3
    load = [
        "bin/fenceline",
        "bench",
        "--directory=cluster",
        "--profile=port",
        "--rate=20",
        f"--seconds={TIMEOUT_SECONDS}",
    ]
    with subprocess.Popen(load, stdout=subprocess.DEVNULL) as bench:
        try:
            execute_sql(
                "CREATE TRIGGER failure AFTER INSERT ON effects WHEN new.id = 100"
                " BEGIN SELECT raise(ABORT, 'injected failure'); END"
            )
            assert_run_fails("HANDLER_FAILED")
            execute_sql("DROP TRIGGER failure")
            for _ in range(kill_count):
                kill_during_commands()
        finally:
            bench.kill()
    run_until_equal_to_ledger()
    executed_ids = read_executed_ids()
    assert executed_ids == sorted(set(executed_ids)), "a command ran twice or out of order"
    finished_rows = execute_sql("SELECT id FROM effects WHERE command_state = 'EXECUTED'")
    assert {row[0] for row in finished_rows} <= set(executed_ids), "a command did not run"
    assert count_effects("command_state = 'UNKNOWN'") <= kill_count + 1


def check_non_ascii_command() -> None:
    effect = {"op": "external_command", "resource": "T01/quay-1/kran-ö", "command": "höj"}
    branches = Path("branches.json")
    branches.write_text(json.dumps({"branches": [{"effects": [effect]}]}))
    run_fenceline("decision", "commit", "--home=T01/quay-1", "--name=non-ascii", str(branches))
    wait_until(lambda: effect["resource"] in (row[1] for row in read_ledger_effects()))
    run_until_equal_to_ledger()
    commands = map(json.loads, COMMAND_LOG.read_text(encoding="utf-8").splitlines())
    assert any(effect.items() <= command.items() for command in commands), "the text was altered"


def check_sigterm() -> None:
    unknown_count = count_effects("command_state = 'UNKNOWN'")
    execute_sql("UPDATE effects SET command_state = 'PENDING' WHERE command_state = 'EXECUTED'")
    with subprocess.Popen([*CONSUMER, "run"], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: count_effects("command_state = 'EXECUTED'") > 0)
        finally:
            process.terminate()
    assert count_effects("command_state = 'UNKNOWN'") == unknown_count, "SIGTERM dropped a command"
    execute_sql("UPDATE effects SET command_state = 'EXECUTED' WHERE command_state = 'PENDING'")


def check_removed_group() -> None:
    """A command of a group that the consumer has lost would block the later ones."""
    last_command = "id = (SELECT max(id) FROM effects WHERE command_state IS NOT NULL)"
    execute_sql(f"UPDATE effects SET command_state = 'PENDING', group_id = 7 WHERE {last_command}")
    assert_run_fails("group=7 has pending commands")
    execute_sql(f"UPDATE effects SET command_state = 'EXECUTED', group_id = 0 WHERE {last_command}")


def check_old_backup() -> None:
    """The backup has a pending command, which then runs while the group is idle."""
    last_command = "SELECT max(id) FROM effects WHERE command_state = 'EXECUTED'"
    execute_sql(f"UPDATE effects SET command_state = 'PENDING' WHERE id = ({last_command})")
    backup = DATABASE.read_bytes()
    kill_during_commands()
    executed_ids = read_executed_ids()
    Path(f"{DATABASE}-journal").unlink(missing_ok=True)
    DATABASE.write_bytes(backup)
    assert_run_fails("POSITION_ACKNOWLEDGED")
    assert read_executed_ids() == executed_ids, "an old backup repeated a command"


def check_lost_database() -> None:
    executed_ids = read_executed_ids()
    with DATABASE.open("r+b") as file:
        file.truncate(DATABASE.stat().st_size // 2)
    assert_run_fails("malformed")
    DATABASE.unlink()
    assert_run_fails("does not exist")
    subprocess.check_call([*CONSUMER, "init", "skip-commands"])
    run_until_equal_to_ledger()
    assert read_executed_ids() == executed_ids, "a rebuilt database repeated commands"


def commit_and_await_command(name: str, directory: str = "cluster") -> dict[str, Any]:
    effect = {"op": "external_command", "resource": "T01/quay-1/hoist", "command": name}
    branches = Path("branches.json")
    branches.write_text(json.dumps({"branches": [{"effects": [effect]}]}))
    decision = ["--home=T01/quay-1", f"--name={name}"]
    run_command = partial(run_fenceline, directory=directory)
    run_command("decision", "commit", *decision, str(branches))
    wait_option = f"--wait-ms={TIMEOUT_SECONDS * 1000}"
    answer = run_command("decision", "commands", *decision, wait_option, effect["resource"])
    report: dict[str, Any] = json.loads(answer)["reports"][0]
    return report


def check_takeover() -> None:
    """Consumer 2 has acknowledged nothing, but its instances skip what consumer 1 has."""
    shared_log = Path("shared-commands.jsonl")
    commands = {index: [*CONSUMER[:-2], str(index), f"shared-{index}.db"] for index in (1, 2)}
    with shared_log.open("a") as log, ExitStack() as stack:
        processes = {}
        for index, command in commands.items():
            subprocess.check_call([*command, "init", "share-commands", "2"])
            processes[index] = stack.enter_context(subprocess.Popen([*command, "run"], stdout=log))
            stack.callback(processes[index].kill)
        active_index = commit_and_await_command("before-takeover")["consumer"]
        processes[active_index].kill()
        report = commit_and_await_command("after-takeover")
    assert report["consumer"] != active_index, report
    ids = [json.loads(line)["id"] for line in shared_log.read_text(encoding="utf-8").splitlines()]
    assert report["id"] in ids, report
    assert len(ids) == len(set(ids)), "a command ran twice"
    assert len(ids) == 2, "the first start has repeated earlier commands"


def check_zone_moves() -> None:
    """A crane moves back and forth in another cluster, before the consumer starts and beside it."""
    run_command = partial(run_fenceline, directory="moves")
    crane, log_path, names = "T01/quay-1/crane", Path("moved-commands.jsonl"), list[str]()

    database = Path("moved.db")

    def read_names() -> list[str]:
        return [json.loads(line)["command"] for line in log_path.read_text().splitlines()]

    def commit_command() -> None:
        names.append(f"step-{len(names)}")
        effect = {"op": "external_command", "resource": crane, "command": names[-1]}
        branches = Path("branches.json")
        branches.write_text(json.dumps({"branches": [{"effects": [effect]}]}))
        run_command("decision", "commit", "--home=T01/quay-1", f"--name={names[-1]}", str(branches))

    def move_zone(target: int) -> None:
        run_command("zone", "move", "T01/quay-1", f"--to={target}", "--freeze-timeout-ms=5000")
        commit_command()

    sizes = ["--groups=2", "--terminals=1", "--coordinators=1", "--consumers=1"]
    run_command("cluster", "init", *sizes, "--base-port=0")
    with ExitStack() as stack:
        stack.callback(run_command, "cluster", "stop")
        run_command("cluster", "start", "--no-gateway")
        commit_command()
        move_zone(1)
        move_zone(0)
        run_command("member", "add", "consumer-1", "--groups=0,1")
        consumer = [*CONSUMER[:-3], "moves/members/consumer-1", "1", str(database)]
        subprocess.check_call([*consumer, "init", "execute-commands"])
        log = stack.enter_context(log_path.open("w"))
        process = stack.enter_context(subprocess.Popen([*consumer, "run"], stdout=log))
        stack.callback(process.kill)
        move_zone(1)
        wait_until(lambda: len(read_names()) >= len(names))
        assert read_names() == names, f"the commands ran as {read_names()}"

        # The database now lacks group 1, as before a `member edit`, so it must repeat nothing.
        process.kill()
        process.wait()
        execute_sql("DELETE FROM positions WHERE group_id = 1", database)
        execute_sql("DELETE FROM effects WHERE group_id = 1", database)
        stack.callback(stack.enter_context(subprocess.Popen([*consumer, "run"], stdout=log)).kill)
        wait_until(lambda: len(execute_sql("SELECT * FROM positions", database)) == 2)
        commit_command()
        wait_until(lambda: read_names()[-1] == names[-1])
    assert read_names() == names, f"with an added group, the commands ran as {read_names()}"


def check_pruned_group() -> None:
    run_command = partial(run_fenceline, directory="pruned")
    sizes = ["--groups=1", "--terminals=1", "--coordinators=1", "--consumers=1"]
    settings = ["--set=retention_seconds=15", "--set=date_granularity_seconds=1"]
    run_command("cluster", "init", *sizes, *settings, "--base-port=0")
    effect = {"op": "external_command", "resource": "T01/quay-1/hoist", "command": "early"}
    branches = Path("early.json")
    branches.write_text(json.dumps({"branches": [{"effects": [effect]}]}))

    def commit_and_check_pruning() -> bool:
        name = f"--name={time.monotonic_ns()}"
        run_command("decision", "commit", "--home=T01/quay-1", name, str(branches))
        history = json.loads(run_command("resource", "history", effect["resource"]))
        return bool(history.get("pruned_version"))

    with ExitStack() as stack:
        stack.callback(run_command, "cluster", "stop")
        run_command("cluster", "start", "--no-gateway")
        wait_until(commit_and_check_pruning)
        run_command("member", "add", "consumer-1", "--groups=0")
        consumer = [*CONSUMER[:-3], "pruned/members/consumer-1", "1", "pruned.db"]
        assert subprocess.call([*consumer, "init", "execute-commands"]) == 1
        subprocess.check_call([*consumer, "init", "share-commands", "1"])
        process = stack.enter_context(subprocess.Popen([*consumer, "run"]))
        stack.callback(process.kill)
        assert commit_and_await_command("after-pruning", "pruned")["consumer"] == 1
        wait_until(lambda: execute_sql("SELECT * FROM effects", Path("pruned.db")) != [])


def main() -> None:
    subprocess.check_call([*CONSUMER, "init", "execute-commands"])
    check_crashes_under_load()
    check_non_ascii_command()
    check_sigterm()
    check_removed_group()
    check_old_backup()
    check_lost_database()
    check_takeover()
    check_zone_moves()
    check_pruned_group()
    print(f"Saved {count_effects()} effects and ran {len(read_executed_ids())} commands.")


if __name__ == "__main__":
    main()
