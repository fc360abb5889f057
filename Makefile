# Entry points. Each one installs the Debian packages it lacks. See docs/development.md.
JOBS ?= $(shell scripts/get_job_count.sh)
PREFIX ?= /usr/local
BASE_PORT ?= 7400
FUZZ_SECONDS ?= 60
# SEED alone replays that one seed.
SEED_COUNT ?= $(if $(SEED),1,200)

# Debian's interpreter, which sees the python3-* packages.
PYTHON := /usr/bin/python3
# An integration test runs a whole cluster, so each worker gets four cores.
PYTEST = $(PYTHON) -m pytest --quiet --numprocesses $$(( ($(JOBS) + 3) / 4 )) $(PYTEST_ARGS)
# A fault test spends much of its time waiting, so each worker gets three.
FAULT_PYTEST = $(PYTHON) -m pytest --quiet --numprocesses $$(( ($(JOBS) + 2) / 3 )) tests/faults \
	$(PYTEST_ARGS)
CTEST = ctest --output-on-failure --parallel $(JOBS) --timeout 1200 --test-dir
INSTALL_PACKAGES := scripts/install_packages.sh
CONFIGURE := cmake -G Ninja --log-level=WARNING
RUFF ?= build/ruff/bin/ruff
NODE_PACKAGE := clients/node
NODE_MODULES := $(NODE_PACKAGE)/node_modules
list_files = $(shell git ls-files --cached --others --exclude-standard $(1))

.PHONY: build run test test-faults test-sanitizers simulate benchmark lint format install package \
	test-races fuzz profile clean build-fault-tools configure-tests install-test-tools
.NOTPARALLEL:

build:
	@$(INSTALL_PACKAGES) build
	@test -f build/build.ninja || $(CONFIGURE) -B build -DBUILD_TESTING=OFF
	ninja -C build -j $(JOBS) hivegraph

run: build
	@$(INSTALL_PACKAGES) demo
	@scripts/run_demo.sh build/hivegraph build/demo $(BASE_PORT)

test: configure-tests install-test-tools $(NODE_MODULES)
	ninja -C build -j $(JOBS)
	$(CTEST) build
	$(PYTEST) tests/models tests/integration

test-faults: build-fault-tools
	$(FAULT_PYTEST)

test-races: build-fault-tools
	@$(INSTALL_PACKAGES) lint
	$(CONFIGURE) -B build-tsan -DHIVEGRAPH_SANITIZERS=thread
	ninja -C build-tsan -j $(JOBS) hivegraph
	HIVEGRAPH_BINARY=build-tsan/hivegraph \
		$(FAULT_PYTEST) -m quick

test-sanitizers: install-test-tools $(NODE_MODULES)
	@$(INSTALL_PACKAGES) build unit-test lint
	$(CONFIGURE) -B build-asan -DHIVEGRAPH_SANITIZERS=address,undefined
	ninja -C build-asan -j $(JOBS)
	$(CTEST) build-asan
	HIVEGRAPH_BINARY=build-asan/hivegraph $(PYTEST) -m "not release_only" tests/integration

fuzz:
	@$(INSTALL_PACKAGES) build unit-test lint
	$(CONFIGURE) -B build-fuzz -DHIVEGRAPH_SANITIZERS=address,undefined,fuzzer-no-link
	ninja -C build-fuzz -j $(JOBS) fuzzers
	tests/fuzz/run_fuzzers.sh build-fuzz $(FUZZ_SECONDS)

simulate: configure-tests
	ninja -C build -j $(JOBS) hivegraph_simulate
	build/hivegraph_simulate --seed $(or $(SEED),1) --seed-count $(SEED_COUNT) --jobs $(JOBS)

benchmark: build
	@$(INSTALL_PACKAGES) benchmark
	@$(PYTHON) benchmarks/run_benchmark.py $(BENCHMARK_ARGS)

profile:
	@$(INSTALL_PACKAGES) build profile
	$(CONFIGURE) -B build-profile -DBUILD_TESTING=OFF -DHIVEGRAPH_PROFILE=generate
	ninja -C build-profile -j $(JOBS) hivegraph
	scripts/train_profile.sh build-profile/hivegraph cmake/hivegraph.profdata $(BASE_PORT)

lint: configure-tests $(RUFF) $(NODE_MODULES)
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 --dry-run --Werror $(call list_files,'*.cc' '*.h')
	shellcheck .ci/run $(call list_files,'*.sh')
	$(RUFF) format --check
	$(RUFF) check
	$(PYTHON) -m mypy $(call list_files,'*.py' ':!tests') $(call list_files,'tests/models/*.py')
	npm run --prefix $(NODE_PACKAGE) lint
	$(PYTHON) scripts/check_layer_includes.py src
	scripts/run_clang_tidy.sh build $(JOBS)

format: $(RUFF) $(NODE_MODULES)
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 -i $(call list_files,'*.cc' '*.h')
	$(RUFF) format
	npm run --prefix $(NODE_PACKAGE) format

install: build
	cmake --install build --prefix $(PREFIX)

package: build
	@$(INSTALL_PACKAGES) package
	cpack --config build/CPackConfig.cmake -B build

clean:
	rm -rf build build-asan build-fuzz build-profile build-tsan $(NODE_MODULES)

configure-tests:
	@$(INSTALL_PACKAGES) build unit-test
	$(CONFIGURE) -B build -DBUILD_TESTING=ON

build-fault-tools: configure-tests install-test-tools
	@$(INSTALL_PACKAGES) fault-test
	ninja -C build -j $(JOBS) hivegraph hivegraph_history hivegraph_preload hivegraph_file_fault \
		hivegraph_simulate

install-test-tools:
	@$(INSTALL_PACKAGES) test package

$(NODE_MODULES): $(NODE_PACKAGE)/package-lock.json | install-test-tools
	npm ci --prefix $(@D) --ignore-scripts --no-audit --no-fund

# Debian 12 has no ruff package. Without micromamba, pass RUFF=/path/to/ruff.
build/ruff/bin/ruff:
	micromamba create --yes --quiet --prefix $(CURDIR)/build/ruff --channel conda-forge ruff=0.16
