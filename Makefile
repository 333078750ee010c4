# PRESET is release, asan or tsan. CTEST_FLAGS and PYTEST_PATHS narrow the test targets.
PRESET ?= release
JOBS ?= $(shell nproc)
CTEST_FLAGS ?=
PYTEST_PATHS ?= tests --ignore tests/package
# Release 0.1.0, which `make test-upgrade` builds unless RACKFS_PREVIOUS_BINARY names its binary.
PREVIOUS_COMMIT := 6ede0c6
PREVIOUS_DIRECTORY := build/$(PREVIOUS_COMMIT)
RACKFS_PREVIOUS_BINARY ?= $(PREVIOUS_DIRECTORY)/build/release/rackfs

BUILD_DIRECTORY := build/$(PRESET)
# Each worker runs a cluster of at least six processes.
PYTEST_WORKERS := $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# A shell starts background jobs with SIGINT ignored, and tests send that signal to commands.
PYTEST := env --default-signal=INT RACKFS_BINARY=$(abspath $(BUILD_DIRECTORY))/rackfs \
  /usr/bin/python3 -m pytest
PARALLEL_PYTEST := $(PYTEST) $(PYTEST_PATHS) --numprocesses $(PYTEST_WORKERS)
CTEST := ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure $(CTEST_FLAGS)
UNTIMED_MARKERS := not large and not timed and not upgrade

.PHONY: all configure build-tests test test-long test-programs test-browser test-untimed test-timed \
  test-large test-upgrade package test-package lint demo clean

all: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs

configure:
	@scripts/install_dependencies.sh
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset $(PRESET)

build-tests: configure
	@scripts/install_dependencies.sh test
	cmake --build --preset $(PRESET) --parallel $(JOBS)

test: build-tests
	$(CTEST) --label-exclude long
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and not long and not programs and not browser"

test-long: build-tests
	@scripts/install_dependencies.sh testbed
	$(CTEST) --label-regex long
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and long"

test-programs test-browser: test-%: all
	@scripts/install_dependencies.sh test $*
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS) and $*"

# The four targets above in one run.
test-untimed: build-tests
	@scripts/install_dependencies.sh testbed programs browser
	$(CTEST)
	$(PARALLEL_PYTEST) -m "$(UNTIMED_MARKERS)"

# These assert a time or memory bound, so they need PRESET=release and an otherwise idle machine.
test-timed: build-tests
	@scripts/install_dependencies.sh testbed
	$(PYTEST) $(PYTEST_PATHS) -m "timed and not large"

test-large: all
	@scripts/install_dependencies.sh test
	$(PYTEST) tests --ignore tests/package -m large

test-upgrade: all $(RACKFS_PREVIOUS_BINARY)
	@scripts/install_dependencies.sh test
	RACKFS_PREVIOUS_BINARY=$(abspath $(RACKFS_PREVIOUS_BINARY)) \
	  $(PYTEST) tests/cluster -m upgrade --numprocesses 2

$(PREVIOUS_DIRECTORY)/build/release/rackfs:
	mkdir -p $(PREVIOUS_DIRECTORY)
	git archive $(PREVIOUS_COMMIT) | tar --extract --directory $(PREVIOUS_DIRECTORY)
	$(MAKE) --directory $(PREVIOUS_DIRECTORY) PRESET=release

package: configure
	@scripts/install_dependencies.sh package
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs rackfs_library
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)

# Includes a second build, from a clone of the last commit.
test-package: package
	@scripts/install_dependencies.sh test package-test
	/usr/bin/python3 -m pytest tests/package

lint: configure
	@scripts/install_dependencies.sh lint
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target rackfs_proto
	scripts/lint.sh $(BUILD_DIRECTORY)

demo: all
	scripts/demo.sh $(BUILD_DIRECTORY)/rackfs

clean:
	rm -rf build
