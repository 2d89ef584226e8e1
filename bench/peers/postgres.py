#!/usr/bin/python3
"""One run of the same transfers on PostgreSQL, with a standby that must sync each commit before it counts."""

import os
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from common import free_ports, parser_for, report

HERE = Path(__file__).resolve().parent
PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"), key=lambda folder: int(folder.parent.name))
# It refuses to run as root.
OWNER = "postgres" if os.getuid() == 0 else None

# All in memory, and no checkpoint or vacuum during the run.
SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 2GB
wal_buffers = 64MB
max_wal_size = 16GB
checkpoint_timeout = 1h
autovacuum = off
jit = off
deadlock_timeout = 100ms
"""


def run(program, *arguments, user=OWNER):
    return subprocess.run([PROGRAMS / program, *map(str, arguments)], user=user, cwd="/", check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def address(port):
    return ["-h", "127.0.0.1", "-p", port, "-U", "postgres"]


def sql(port, *arguments):
    return run("psql", *address(port), "-Atq", "-v", "ON_ERROR_STOP=1", *arguments, user=None).strip()


def start(servers, data, port):
    run("pg_ctl", "-D", data, "-o", f"-p {port}", "-l", data / "log", "start")
    servers.callback(run, "pg_ctl", "-D", data, "-m", "immediate", "stop")


def start_pair(servers, home):
    primary, standby = free_ports(2)
    run("initdb", "-D", home / "primary", "-U", "postgres", "--auth=trust", "--no-sync")
    with (home / "primary" / "postgresql.conf").open("a") as settings:
        settings.write(SETTINGS)
    start(servers, home / "primary", primary)
    sql(primary, "-f", HERE / "ledger.sql")
    run("pg_basebackup", *address(primary), "-D", home / "standby", "--write-recovery-conf", "--checkpoint=fast")
    start(servers, home / "standby", standby)
    sql(primary, "-c", "alter system set synchronous_standby_names = '*'", "-c", "select pg_reload_conf()")
    for _ in range(100):
        if sql(primary, "-c", "select sync_state from pg_stat_replication") == "sync":
            return primary
        time.sleep(0.1)
    raise TimeoutError("the standby never became synchronous")


def main():
    parser = parser_for(__doc__)
    # Shows PostgreSQL without contended rows. Off, because Keelhold's load has busy accounts; turn it on for that upper
    # bound. The figures are in docs/performance.md, and no journal entry is about it.
    parser.add_argument("--even", action="store_true", help="no account is busier than another")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="keelhold-postgres-") as name, ExitStack() as servers:
        home = Path(name)
        if OWNER:
            shutil.chown(home, OWNER)
        port = start_pair(servers, home)
        run("pgbench", *address(port), "--no-vacuum", "--protocol=prepared", "--max-tries=10",
            "--file", HERE / "requests.pgbench", f"--define=hot_percent={0 if options.even else 20}",
            "--client", options.clients, "--jobs", 8, "--time", options.seconds, "--log", "--log-prefix", home / "waits",
            *(["--rate", options.rate] if options.rate else []), "postgres", user=None)
        assert sql(port, "-c", "select sum(balance) from accounts") == str(2_000_000 * 1_000_000)
        waits = (line.split()[2] for log in home.glob("waits.*") for line in log.read_text().splitlines())
        report((int(wait) for wait in waits if wait.isdigit()), options)


if __name__ == "__main__":
    main()
