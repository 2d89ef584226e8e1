# make         installs missing Debian packages; builds build/bin/keelhold and every variant
# make spare-seats the same, and the four more compilations that clusters with spare seats need
# make demo    the same, then runs a cluster for you to watch
# make test    the same, then runs the unit tests, the scenarios, some seeds and twenty real clusters
# make test-all runs the other tests of CI: models, more seeds, sanitizers, fuzzers, and hundreds of real clusters
# make check   builds and tests what differs from BASE (origin/main), with its mutants and its lint
# make soak    runs the long tests: real processes, earlier releases, mutants, a larger model, a simulated day, many more seeds
# make mutants plants each bug of tests/mutants, and sees a test fail; MUTANTS="NAME..." or MUTANTS="--part 3/8" for some
# make fuzz    runs each fuzz target for FUZZ_SECONDS
# make drills  plays three failures at peak, with and without their defence, and plots them
# make bench   measures every target, beside PostgreSQL and etcd; BENCH="latency --runs 1" for a part
# make package builds the Debian package, in build/
# make lint    lints every source that scripts/old-files.txt does not list; FILES="PATH..." for some
# make format  runs clang-format on the same

CORES := $(shell nproc)
MEMORY_GB := $(shell awk '/MemTotal/ { print $$2 < 1e6 ? 1 : int($$2 / 1e6) }' /proc/meminfo)
# A compiler can take 1 GB.
JOBS ?= $(shell echo $$(($(MEMORY_GB) < $(CORES) ? $(MEMORY_GB) : $(CORES))))
# Each test of real processes runs a cluster of its own.
CLUSTERS ?= $(shell echo $$((($(CORES) + 2) / 3)))
BASE ?= origin/main
SEEDS ?= 1..100000
FUZZ_SECONDS ?= 600

COMPILATIONS := gcc clang-cfi gcc-zeroing
SPARE_COMPILATIONS := gcc-canaries gcc-wrapping clang-patterned clang-safe-stack
# Once built, they are kept up to date. Otherwise their seats would be left on an earlier release.
COMPILATIONS += $(notdir $(wildcard $(addprefix build/images/,$(SPARE_COMPILATIONS))))
SANITIZERS := address thread

.PHONY: all spare-seats demo test test-all check soak mutants fuzz drills bench package lint format packages configure programs test-programs test-tools lint-tools \
  $(COMPILATIONS) $(SPARE_COMPILATIONS) $(SANITIZERS)

# A build begins with a few headers and ends with one slow file, so a large machine runs three at once. Each gets
# half the cores if the memory allows, since they seldom all have work for that many.
SHARE = $(shell echo $$(($(JOBS) / 2 < $(MEMORY_GB) / 3 ? $(JOBS) / 2 : $(MEMORY_GB) / 3)))
AT_ONCE = --no-print-directory -o packages $(if $(shell test $(JOBS) -ge 12 && echo yes),-j3 JOBS=$(SHARE))

all: packages
	@$(MAKE) $(AT_ONCE) programs $(COMPILATIONS)

spare-seats: all
	@$(MAKE) $(AT_ONCE) $(SPARE_COMPILATIONS)

packages:
	@scripts/install-packages $$(cat scripts/packages.txt)

configure: packages
	@cmake --preset default --log-level=WARNING >/dev/null

programs: configure
	cmake --build --preset default -j $(JOBS) --target keelhold image

$(sort $(COMPILATIONS) $(SPARE_COMPILATIONS)) $(SANITIZERS): packages
	@cmake --preset $@ --log-level=WARNING >/dev/null
	cmake --build --preset $@ -j $(JOBS)

test-programs: configure
	cmake --build --preset default -j $(JOBS)

test-tools: configure lint-tools
	@scripts/install-packages $$(cat scripts/test-packages.txt)
	@test -x build/bin/promtool || { mkdir -p build/bin && scripts/fetch-promtool build/bin/promtool; }

package: spare-seats
	@scripts/install-packages dpkg-dev file
	cd build && cpack

demo: all
	build/bin/keelhold demo

# The longest builds first.
test: packages
	@rm -f build/times
	@scripts/timed "building the programs and their tests" $(MAKE) $(AT_ONCE) test-programs $(COMPILATIONS)
	@scripts/run-tests first $(CORES) $(CLUSTERS)

test-all: test-tools
	@scripts/timed "building under sanitizers" $(MAKE) $(AT_ONCE) address test-programs $(COMPILATIONS) thread
	@scripts/run-tests rest $(CORES) $(CLUSTERS)

check: test-programs lint-tools
	@scripts/check --jobs $(JOBS) $(BASE)

soak: spare-seats test-programs test-tools
	@scripts/install-packages debootstrap iproute2 nftables systemd-container
	scripts/build-releases build/releases $(JOBS)
	KEELHOLD_RELEASE=$(CURDIR)/build/releases /usr/bin/python3 -m pytest tests/cluster -m soak -n $(CLUSTERS) -k "not peak"
	/usr/bin/python3 -m pytest tests/cluster -m soak -k peak
	for program in build/bin/scenarios build/bin/unit_*; do $$program --gtest_filter='Soak*:*/Soak*' || exit 1; done
	$(MAKE) mutants
	spec/check --deep
	build/bin/keelhold-sim --day 1
	build/bin/keelhold-sim --restores --seeds 1..5000
	build/bin/keelhold-sim --spares --restores --seeds 1..1000
	build/bin/keelhold-sim --spares --seeds 1..5000
	build/bin/keelhold-sim --fresh-hosts --seeds 1..1000
	build/bin/keelhold-sim --seeds $(SEEDS)

mutants: test-tools
	tests/mutants/run --jobs $(JOBS) $(MUTANTS)

fuzz: address
	scripts/fuzz build/fuzz $(FUZZ_SECONDS) $(CORES)

drills: all test-programs
	@scripts/install-packages python3-matplotlib
	bench/measure.py drills --runs 1 $(BENCH)

bench: all test-programs
	@scripts/install-packages $$(cat bench/packages.txt)
	bench/measure.py $(BENCH)

lint-tools: packages
	@scripts/install-packages $$(cat scripts/lint-packages.txt)

lint: lint-tools
	@scripts/lint --jobs $(JOBS) $(FILES)

format: lint-tools
	@scripts/lint --format $(FILES)
