# C2824: A NACHA request aborts a gateway that is short of descriptors

**How it shows.** A gateway has the kernel's default hard limit of 4,096 open files, and a stranger's idle connections fill it. An honest caller then sends a file, and the gateway ends with SIGABRT. The usual limit under systemd is out of reach.

**Found by** a model testing the clients.

**Cause.** Each file makes a new event loop, whose constructor asserts that it got its descriptors. The HTTP server does not size its waiting room by the limit, as a door does.

**Proposed rule.** Size the waiting room from the limit, less a reserve. Whatever a request opens may fail, with a 503. The test lowers the limit after the start, and must then do so before.

**Open: not tried yet.**

**Test.** `test_a_file_does_not_end_a_gateway_that_is_short_of_descriptors`, in `test_open_bugs_of_gateways.py` (*soak*), is expected to fail.
