# PRESET is release, asan or tsan. BUILD_TARGETS, CTEST_FLAGS and PYTEST_PATHS narrow the test targets.
PRESET ?= release
JOBS ?= $(shell nproc)
BUILD_TARGETS ?= all
CTEST_FLAGS ?=
PYTEST_PATHS ?= tests --ignore tests/package
# `make test-upgrade` builds each release from its commit, as $(RELEASE_DIRECTORY)/rackfs-VERSION.
RELEASE_DIRECTORY ?= build/releases
RELEASE_BINARIES := $(addprefix $(RELEASE_DIRECTORY)/rackfs-,0.1.0 0.2.0 0.3.0 0.4.0)
COMMIT_0.1.0 := 6ede0c6
COMMIT_0.2.0 := a781347
COMMIT_0.3.0 := 660a3d64
COMMIT_0.4.0 := 918f0438

BUILD_DIRECTORY := build/$(PRESET)
# Each worker runs a cluster of at least six processes.
PYTEST_WORKERS := $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# Each worker of the timed tests has its own cores, and the testbed needs eight.
TIMED_WORKERS ?= $(shell echo $$(( $(JOBS) < 10 ? 1 : $(JOBS) / 10 )))
# A shell starts background jobs with SIGINT ignored, and tests send that signal to commands.
PYTEST := env --default-signal=INT RACKFS_BINARY=$(abspath $(BUILD_DIRECTORY))/rackfs \
  /usr/bin/python3 -m pytest
PARALLEL_PYTEST := $(PYTEST) $(PYTEST_PATHS) --numprocesses $(PYTEST_WORKERS)
CTEST := ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure $(CTEST_FLAGS)
KNOWN_BUG_SCRIPTS := tests/known_bugs/test_known_bugs.py
UNTIMED_MARKERS := not large and not timed and not upgrade and not known_bug

.PHONY: all configure generate-headers build-tests build-releases test test-unit test-quick test-long \
  test-simulations test-schedules test-programs test-browser test-untimed test-python test-timed \
  test-large test-upgrade test-known-bugs test-known-bug-scripts package test-package lint demo clean

all: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs

configure:
	@scripts/install_dependencies.sh
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset $(PRESET)

generate-headers: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs_proto

build-tests: configure
	@scripts/install_dependencies.sh test
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target $(BUILD_TARGETS)

build-releases: $(RELEASE_BINARIES)

test: test-unit test-quick

test-unit: build-tests
	$(CTEST) --label-exclude long

test-quick: build-tests
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and not long and not programs and not browser"

test-long: test-simulations test-schedules

test-simulations: build-tests
	$(CTEST) --label-regex long

test-schedules: build-tests
	@scripts/install_dependencies.sh testbed
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and long"

test-programs test-browser: test-%: all
	@scripts/install_dependencies.sh test $*
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and $*"

# All tests above, with one run of pytest.
test-untimed: test-unit test-simulations test-python

test-python: build-tests
	@scripts/install_dependencies.sh testbed programs browser
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS)"

# These assert a time or memory bound, so they need PRESET=release and an otherwise idle machine.
test-timed: build-tests
	@scripts/install_dependencies.sh testbed
	$(PYTEST) $(PYTEST_PATHS) -m "timed and not large" --numprocesses $(TIMED_WORKERS) --isolate-workers

test-large: all
	@scripts/install_dependencies.sh test
	$(PYTEST) tests --ignore tests/package -m large

test-upgrade: all $(RELEASE_BINARIES)
	@scripts/install_dependencies.sh test
	RACKFS_RELEASE_DIRECTORY=$(abspath $(RELEASE_DIRECTORY)) \
	  $(PYTEST) tests/cluster -m upgrade --numprocesses $(PYTEST_WORKERS)

# Most of these wait for timeouts, so more of them run at once.
test-known-bugs: build-tests $(RELEASE_BINARIES)
	@scripts/install_dependencies.sh testbed known-bugs
	RACKFS_RELEASE_DIRECTORY=$(abspath $(RELEASE_DIRECTORY)) \
	  $(PYTEST) tests/known_bugs --ignore $(KNOWN_BUG_SCRIPTS) -m known_bug \
	  --numprocesses $$(( ($(JOBS) + 1) / 2 ))

# Some of these start hundreds of processes or fill the cores, so they need an otherwise idle machine.
test-known-bug-scripts: build-tests $(RELEASE_BINARIES)
	@scripts/install_dependencies.sh testbed known-bugs
	RACKFS_RELEASE_DIRECTORY=$(abspath $(RELEASE_DIRECTORY)) \
	  $(PYTEST) $(KNOWN_BUG_SCRIPTS) --numprocesses $(PYTEST_WORKERS)

$(RELEASE_DIRECTORY)/rackfs-%:
	mkdir -p $@.source
	git archive $(COMMIT_$*) | tar --extract --directory $@.source
	$(MAKE) --directory $@.source PRESET=release
	cp $@.source/build/release/rackfs $@
	rm -r $@.source

package: configure
	@scripts/install_dependencies.sh package
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs rackfs_library
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)

# Includes a second build, from a clone of the last commit.
test-package: package
	@scripts/install_dependencies.sh test package-test
	/usr/bin/python3 -m pytest tests/package

lint: generate-headers
	@scripts/install_dependencies.sh lint
	scripts/lint.sh $(BUILD_DIRECTORY)

demo: all
	scripts/demo.sh $(BUILD_DIRECTORY)/rackfs

clean:
	rm -rf build
