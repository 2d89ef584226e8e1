"""Two checkouts share one compiler cache, with the project's own launcher and precompiled headers."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
PROJECT = """cmake_minimum_required(VERSION 3.25)
project(Sample LANGUAGES CXX)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
include(cmake/Precompiled.cmake)
keelhold_precompile(sample answer.hpp)
add_executable(sample src/main.cpp)
target_include_directories(sample PRIVATE src)
keelhold_use_precompiled(sample sample)
"""


class Checkout:
    def __init__(self, root, cache):
        self.root = root
        self.environment = {**os.environ, "CCACHE_DIR": str(cache), "CCACHE_STATSLOG": str(root / "statistics")}
        for path in ("cmake/Precompiled.cmake", "scripts/cached-compile"):
            (root / path).parent.mkdir(parents=True)
            shutil.copy(ROOT / path, root / path)
        (root / "CMakeLists.txt").write_text(PROJECT)
        (root / "src").mkdir()
        # It includes nothing, so only the precompiled header can tell the cache of a change.
        (root / "src/main.cpp").write_text('int main() { __builtin_printf("%d %s", answer(), where()); }\n')
        self.set_answer(1)
        self.run("cmake", "-G", "Ninja", "-B", "build", "-DCMAKE_CXX_COMPILER=clang++-19", "-DCMAKE_CXX_FLAGS=-Wall -Werror",
                 f"-DCMAKE_CXX_COMPILER_LAUNCHER={root}/scripts/cached-compile")

    def run(self, *command):
        return subprocess.run(command, cwd=self.root, env=self.environment, check=True, capture_output=True, text=True).stdout

    def set_answer(self, value):
        (self.root / "src/answer.hpp").write_text(
            f"#pragma once\ninline int answer() {{ return {value}; }}\ninline const char* where() {{ return __FILE__; }}\n")

    def build(self):
        """What the program prints, and whether its object came from the cache."""
        self.run("cmake", "--build", "build", "--target", "sample")
        statistics = (self.root / "statistics").read_text().rpartition("main.cpp\n")[2]
        return self.run("build/sample"), "cache_hit" in statistics


@pytest.fixture
def checkouts(tmp_path):
    return [Checkout(tmp_path / name, tmp_path / "cache") for name in ("first", "second")]


def test_a_second_checkout_gets_the_objects_and_not_the_header(checkouts):
    first, second = checkouts
    assert first.build() == ("1 ../src/answer.hpp", False)
    assert second.build() == ("1 ../src/answer.hpp", True)
    [header] = (path.read_bytes() for path in second.root.rglob("*.pch"))
    assert bytes(second.root) in header and bytes(first.root) not in header
    assert str(first.root) not in second.run("ninja", "-C", "build", "-t", "deps")


def test_an_edit_inside_the_header_stays_in_its_checkout(checkouts):
    first, second = checkouts
    first.build()
    second.build()
    second.set_answer(22)
    assert second.build() == ("22 ../src/answer.hpp", False)
    first.run("cmake", "--build", "build", "--target", "clean")
    assert first.build() == ("1 ../src/answer.hpp", True)


def test_a_precompiled_header_keeps_its_warnings(checkouts):
    checkouts[0].set_answer("[] { int unused; return 1; }()")
    with pytest.raises(subprocess.CalledProcessError) as failure:
        checkouts[0].build()
    assert "unused variable" in failure.value.stdout
