"""Fixtures for tests of real processes. README.md beside this file says how to write one."""

import os
import shutil
import subprocess
import tempfile
import zlib
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402
from harness.cluster import NEWEST_VERSION  # noqa: E402
from harness.drive import Drive, own_mounts  # noqa: E402
from harness.fixtures import Fixture  # noqa: E402
from harness.gateway import HttpGateway  # noqa: E402
from harness.trouble import TroubledCluster  # noqa: E402
from storm.network import own_network  # noqa: E402

# Even a light load then seals a segment every few seconds, so that the vaults have work.
SMALL_SEGMENT_BITS = 8


def pytest_addoption(parser):
    parser.addoption("--without-first", action="store_true", help="leave out the tests of first.txt, which `make test` runs")


def pytest_configure(config):
    """The kernel shares the CPU out by session, and each process of a cluster has its own. In the session of pytest,
    all tests' loads, commands and proxies together would get one share among hundreds."""
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_collection_modifyitems(config, items):
    """Workers take the tests in a fixed, mixed order, so that a file of heavy ones does not run all at once.
    The longest go first, or the others would wait for them at the end."""
    if config.getoption("--without-first"):
        first = set(Path(__file__).with_name("first.txt").read_text().splitlines())
        items[:] = [item for item in items if item.nodeid not in first]
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: (not item.get_closest_marker("long"), zlib.crc32(item.nodeid.encode())))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    item.has_failed = getattr(item, "has_failed", False) or report.failed


@pytest.fixture
def scratch(request):
    """A directory that is deleted if the test passes and kept, with every log in it, if it fails."""
    directory = Path(tempfile.mkdtemp(prefix="keelhold-"))
    print(f"logs and records, kept if the test fails: {directory}")
    yield directory
    if not request.node.has_failed:
        shutil.rmtree(directory)


@pytest.fixture
def network():
    """A loopback network of the test's own. Ask for it before new_cluster."""
    with ExitStack() as stack:
        try:
            stack.enter_context(own_network())
        except PermissionError:
            pytest.skip("needs the right to make a network namespace")
        yield


@pytest.fixture
def mounts():
    """What is mounted from now on, only this test sees."""
    with ExitStack() as stack:
        try:
            stack.enter_context(own_mounts())
        except PermissionError:
            pytest.skip("needs the right to make a mount namespace")
        yield


@pytest.fixture
def drive(scratch, mounts):
    """A file system on a loop device, which only this test sees. Ask for it before new_cluster."""
    drive = Drive(scratch)
    if not drive.mount():
        pytest.skip("needs the right to mount a loop device")
    yield drive
    drive.remove()


@pytest.fixture
def move_to_tmpfs(scratch, mounts, request):
    """move_to_tmpfs(folder, "1m") gives a stopped cluster's folder a file system of that size. Ask for it before new_cluster."""

    def move(folder, size):
        folder.mkdir(exist_ok=True)
        before = shutil.move(folder, tempfile.mkdtemp(dir=scratch))
        folder.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder]).returncode != 0:
            pytest.skip("needs the right to mount a tmpfs")
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", folder], check=True))
        shutil.copytree(before, folder, symlinks=True, dirs_exist_ok=True)

    return move


@pytest.fixture
def service(request):
    """An S3 server of the test's own."""
    from harness.s3 import Radosgw  # only these tests need boto3

    server = Radosgw(Path(tempfile.mkdtemp(prefix="radosgw-")))
    request.addfinalizer(lambda: shutil.rmtree(server.home))
    request.addfinalizer(server.stop)
    server.start()
    return server


@pytest.fixture
def new_cluster(scratch, request):
    """new_cluster(replicas=7, rebuild_period="20s", ...) starts a cluster; keywords are flags of `up`."""

    def start(kind=Cluster, **flags):
        if "history" not in flags:
            flags.setdefault("segment_bits", SMALL_SEGMENT_BITS)
        if request.node.get_closest_marker("any_version"):
            versions = (2, NEWEST_VERSION, 3, NEWEST_VERSION)
            flags.setdefault("version", versions[zlib.crc32(request.node.name.encode()) % len(versions)])
        cluster = kind(Path(tempfile.mkdtemp(prefix="c", dir=scratch)), **flags)
        request.addfinalizer(cluster.destroy)
        cluster.up()
        return cluster

    return start


@pytest.fixture
def troubled_cluster(network, mounts, new_cluster):
    """troubled_cluster(slow_disks=[1], sites=True, ...) starts a TroubledCluster; other keywords are flags of `up`."""
    if not all(Path(device).exists() for device in ("/dev/fuse", "/dev/net/tun")):
        pytest.skip("needs FUSE and TUN devices")
    return partial(new_cluster, TroubledCluster)


@pytest.fixture
def cluster(new_cluster):
    """Four replicas on the default schedule."""
    return new_cluster()


@pytest.fixture
def old_cluster(scratch, request):
    """old_cluster("stopped") unpacks what 607c68a6 stored. To start it, ask for `network` first."""

    def unpack(name):
        old = Fixture(name, Path(tempfile.mkdtemp(prefix="c", dir=scratch)))
        request.addfinalizer(old.stop)
        return old

    return unpack


@pytest.fixture
def new_gateway(request):
    """new_gateway(cluster, flags...) starts `keelhold gateway` on a free port."""

    def start(cluster, *flags, directory=None):
        gateway = HttpGateway(directory or cluster.dir, cluster.home / "gateway.log", flags)
        request.addfinalizer(lambda: gateway.process and gateway.kill())
        gateway.start()
        return gateway

    return start
