"""The Debian package, as `make package` builds it."""

from .programs import BUILD, run


def build_package(directory):
    run("cpack", ["--config", BUILD / "CPackConfig.cmake", "-B", directory], check=True)
    package, = directory.glob("*.deb")
    return package
