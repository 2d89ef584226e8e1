"""Debian's radosgw on loopback, and a relay in front of it that can be made to fail."""

import http.client
import http.server
import os
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
import uuid
from contextlib import suppress

import boto3
import botocore.config

from .programs import keelhold
from .stores import store_of, wait_until_history_is_complete
from .waiting import wait_until

ACCESS_KEY, SECRET_KEY = "owner", "a-secret-that-only-the-tests-use"
PASSED_ON = ("Content-Range",)


def _free_port(host):
    with socket.create_server((host, 0)) as server:
        return server.getsockname()[1]


class Radosgw:
    """One monitor, one disk in memory and the gateway. They end with the process that started them."""

    def __init__(self, home):
        self.home = home
        self.host = "127.0.0.1"
        self.port = _free_port(self.host)
        self._running = []
        self._environment = {"PATH": os.environ["PATH"], "CEPH_CONF": str(home / "ceph.conf"), "HOME": str(home)}
        self.client = self.client_with(ACCESS_KEY, SECRET_KEY)

    def client_with(self, access_key, secret_key):
        return boto3.client(
            "s3", endpoint_url=f"http://{self.host}:{self.port}", region_name="us-east-1",
            aws_access_key_id=access_key, aws_secret_access_key=secret_key,
            config=botocore.config.Config(s3={"addressing_style": "path"}, proxies={}, defaults_mode="legacy"))

    def start(self):
        home, fsid, disk = self.home, uuid.uuid4(), uuid.uuid4()
        monitor = f"v2:{self.host}:{_free_port(self.host)}"
        for folder in "mon", "osd":
            (home / folder).mkdir()
        settings = {
            "fsid": fsid, "mon host": monitor, "public addr": self.host, "cluster addr": self.host,
            "auth cluster required": "none", "auth service required": "none", "auth client required": "none",
            "ms mon client mode": "crc", "run dir": home, "admin socket": "", "crash dir": home,
            "log file": home / "$name.log", "mon cluster log file": home / "cluster.log",
            "mon data": home / "mon", "mon data avail crit": 1, "paxos propose interval": 0.02, "paxos min wait": 0.01,
            "osd data": home / "osd", "osd objectstore": "memstore", "memstore device bytes": 4 << 30,
            "osd pool default size": 1, "osd pool default min size": 1, "osd pool default pg num": 4,
            "osd pool default pgp num": 4, "osd pool default pg autoscale mode": "off", "osd crush chooseleaf type": 0,
            "rgw frontends": f"beast endpoint={self.host}:{self.port} tcp_nodelay=1", "rgw thread pool size": 32,
            "rgw data": home, "rgw override bucket index max shards": 1, "rgw bucket quota ttl": 0}
        (home / "ceph.conf").write_text("[global]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items()))
        self._run("monmaptool", "--create", "--addv", "a", f"[{monitor}]", "--fsid", fsid, home / "monmap")
        self._run("ceph-mon", "-i", "a", "--mkfs", "--monmap", home / "monmap")
        self._start("ceph-mon", "-f", "-i", "a", "--public-addr", monitor)
        self._run("ceph", "osd", "new", disk)
        self._run("ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", disk)
        self._start("ceph-osd", "-f", "-i", 0)
        self.start_gateway()
        self.admin("user", "create", "--uid", "owner", "--display-name", "owner", "--access-key", ACCESS_KEY, "--secret", SECRET_KEY)

    def start_gateway(self):
        self.gateway = self._start("radosgw", "-f", "-n", "client.rgw")

        def answers():
            with suppress(OSError), socket.create_connection((self.host, self.port)):
                return True

        wait_until("radosgw answers", answers, 120)

    def stop(self):
        for process in self._running:
            process.kill()
            process.wait()

    def admin(self, *words):
        self._run("radosgw-admin", *words)

    def _run(self, *words):
        done = subprocess.run(list(map(str, words)), env=self._environment, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0, done.stderr

    def _start(self, *words):
        """In a session of its own, like each process of a cluster: the kernel shares the CPU out by session."""
        with (self.home / "stderr.log").open("a") as log:
            self._running.append(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, words)],
                                                  env=self._environment, stdout=log, stderr=log, start_new_session=True))
        return self._running[-1]


class _Relayed(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward(self, body):
        service = http.client.HTTPConnection(*self.server.service)
        service.request(self.command, self.path, body or None, dict(self.headers))
        reply = service.getresponse()
        content = reply.read()
        service.close()
        return reply.status, content, {name: reply.headers[name] for name in PASSED_ON if name in reply.headers}

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path))
        status, content, headers = self.server.fault(self) or self.forward(body)
        self.send_response(status)
        for name, value in {"Content-Length": len(content), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_DELETE = relay

    def log_message(self, *_):
        pass


def no_fault(_request):
    return None


def slow(seconds):
    return lambda _request: time.sleep(seconds)


def answers(status, content=b"", **headers):
    return lambda _request: (status, content, headers)


class Relay(http.server.ThreadingHTTPServer):
    """`fault` sees each request first, and may answer in the service's place."""

    request_queue_size = 256

    def __init__(self, service, certificate=None):
        super().__init__((service.host, 0), _Relayed)
        self.service, self.fault, self.requests = (service.host, service.port), no_fault, []
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.endpoint = f"{'https' if certificate else 'http'}://{service.host}:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A client that has timed out hangs up."""

    def stop(self):
        self.shutdown()
        self.server_close()


class Bucket:
    def __init__(self, service, file, **settings):
        self.service, self.file, self.name = service, file, f"seat-{uuid.uuid4().hex}"
        self.describe(**settings)

    def describe(self, **settings):
        """Writes its file."""
        usual = {"endpoint": f"http://{self.service.host}:{self.service.port}", "region": "us-east-1", "bucket": self.name,
                 "access_key": ACCESS_KEY, "secret_key": SECRET_KEY}
        self.file.touch(0o600)
        self.file.write_text("".join(f'{key} = "{value}"\n' for key, value in {**usual, **settings}.items() if value is not None))

    def seal(self):
        keelhold("store", "seal", self.file, "--retention-days", 3653)
        return self

    def versions(self, without=("checkpoint/", "piece/", "owner/")):
        """The checksum of each version of each of the journal's objects, by key and version."""
        pages = list(self.service.client.get_paginator("list_object_versions").paginate(Bucket=self.name))
        assert not any(page.get("DeleteMarkers") for page in pages)
        return {(one["Key"], one["VersionId"]): one["ETag"] for page in pages for one in page.get("Versions", [])
                if not one["Key"].startswith(("seal-probe", *without))}

    def keys(self):
        return {key for key, _ in self.versions()}

    def read(self, key, version):
        return self.service.client.get_object(Bucket=self.name, Key=key, VersionId=version)["Body"].read()


def move_to_buckets(cluster, service, seats, **settings):
    """One at a time, since each is filled from the other seats."""
    buckets = {}
    for seat in seats:
        buckets[seat] = Bucket(service, store_of(cluster, seat).with_suffix(".toml"), **settings).seal()
        cluster.down()
        for file in cluster.dir.glob(f"hosts/seat{seat}-vault*/agent.toml"):
            file.write_text(re.sub(r"(?m)^store = .*", f'store = "{buckets[seat].file}"', file.read_text()))
        shutil.rmtree(store_of(cluster, seat))
        cluster.up()
        wait_until_history_is_complete(cluster)
    return buckets
