"""Whom a call is for (`Callee` in src/net/session.hpp), in hexadecimal, for tests that make the handshake themselves."""

import ipaddress
import struct
import subprocess

_PKCS8_OF_A_SEED = bytes.fromhex("302e020100300506032b657004220420")


def _address(text):
    host, port = text.split(":")
    return struct.pack("<IH", int(ipaddress.IPv4Address(host)), int(port))


def listener_at(address):
    return (b"\0" + _address(address)).hex()


def peer_at(seat, address):
    return (struct.pack("<BH", 1, seat) + _address(address)).hex()


def holder_of(key_file):
    public = subprocess.run(["openssl", "pkey", "-inform", "der", "-pubout", "-outform", "der"],
                            input=_PKCS8_OF_A_SEED + key_file.read_bytes()[:32], capture_output=True, check=True).stdout
    return (b"\2" + public[-32:]).hex()
