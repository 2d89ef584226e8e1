"""What the runs of PostgreSQL and etcd share."""

import argparse
import json
import socket


def parser_for(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--rate", type=int, default=0, help="offered a second; 0 is a closed loop")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--clients", type=int, default=64)
    return parser


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [one.getsockname()[1] for one in sockets]
    for one in sockets:
        one.close()
    return ports


def report(waits_us, options):
    """Waits run from when a request was due. What is still unanswered when the time is up is in no percentile."""
    waits = sorted(waits_us)
    shortfall = options.rate * options.seconds - len(waits)
    figures = {name: waits[int(share * (len(waits) - 1))] / 1000
               for name, share in (("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1))}
    # Arrivals are random, and the last are cut off, so a small shortfall is none.
    unknown = shortfall if shortfall > len(waits) / 100 else 0
    print(json.dumps({"unknown": unknown, "per_second": len(waits) / options.seconds} | figures))
