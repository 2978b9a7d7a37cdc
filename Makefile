# Needs Rust 1.95, a C compiler and Python 3.11 or later; for the tests also Go 1.24, Java 17 and Maven.
# Every target sets up the rest.
PYTHON ?= python3
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
LIBRARY := lib_native.$(if $(filter Darwin,$(shell uname)),dylib,so)
BENCH := $(TARGET)/release/ledgerline-bench
PEERS := $(BENCH) with-store --set store.listing_lag_ms=0 -- bench/peers/.venv/bin/python bench/peers
WORKLOAD ?= storm
MAVEN := mvn --batch-mode --file jvm/pom.xml
export PIP_DISABLE_PIP_VERSION_CHECK := 1

# Trino needs Java 25. If the machine has none, it comes from conda-forge.
JAVA25_HOME ?= $(firstword $(wildcard /usr/lib/jvm/*-25-*) $(CURDIR)/.tools/java25/lib/jvm)
MORE_ENGINES := $(foreach name,trino connect kit,.tools/jars/$(name)/ready)

SHELL := bash
export TIMEFORMAT = $@ took %0R s, and %0U s of processor time
CORES := $(shell nproc)
# The integration tests of Rust, by the names that `cargo test --test` takes.
SUITES := $(wildcard $(foreach crate,bench crates/* testing/*,$(crate)/tests/*.rs $(crate)/tests/*/main.rs))
SUITES := $(sort $(basename $(notdir $(SUITES:/main.rs=))))
# Those that use sockets, other processes or the machine's clock.
REAL_SUITES := api busy cloud cluster connections contract full_link gateways http impostors issuer listening replies rights run sessions volumes

PROFILE ?= dev
BUILT := $(TARGET)/$(PROFILE:dev=debug)
CARGO_TEST := cargo test --locked --profile $(PROFILE) --workspace
STAGES := $(MAKE) --output-sync --keep-going --no-print-directory PROFILE=optimised
# A second run of a commit draws the same cases, and so does a change of documents alone. The targets `check-*` draw new ones.
TEST_SEED ?= $(shell echo $$((0x0$$(git log -1 --format=%H -- . ':!*.md' 2>/dev/null | cut -c1-5))))
export TEST_SEED := $(TEST_SEED)
export PROPTEST_RNG_SEED := $(TEST_SEED)

.PHONY: build wheel check-wheel demo bench bench-peers bench-calls bench-queries bench-lineitem bench-spark bench-adopt bench-scale tpch $(BENCH) test lint test-rust test-python test-engines engines develop format clean
.PHONY: test-checks check-store check-lake check-zombies check-sequences check-unsafe check-bundle
.PHONY: check-faces check-rows check-shards check-trim check-corvid check-newcomers check-crowds check-meddling check-edges check-gateway check-races check-losses check-subscribers check-openings check-vouchers check-passing check-backups check-veterans
.PHONY: test-simulated test-real jvm test-jvm small-core compile packages test-units test-docs test-buckets

## An optimised build in .venv: the Python package and the `ledgerline` command.
build:
	test -x .venv/bin/pip || $(PYTHON) -m venv .venv
	.venv/bin/pip install --verbose --constraint python/requirements-dev.txt '.[duckdb,pandas,polars]'

## A wheel in dist/ for any Linux with glibc 2.28 or later. Zig links it against that version.
wheel: .tools/ready
	.tools/bin/pip install --quiet maturin==1.17.3 ziglang==0.17.1
	rm -f dist/ledgerline-*.whl
	PATH="$(CURDIR)/.tools/bin:$$PATH" maturin build --zig --compatibility manylinux_2_28 --out dist

## Installs that wheel, and the last commit by its git URL, outside the checkout, and uses each.
check-wheel: wheel
	$(PYTHON) scripts/check-wheel.py dist/ledgerline-*.whl git+file://$(CURDIR)

## The Java library and the connectors in dist/, each with the native library for this machine.
jvm:
	cargo build --locked --release -p ledgerline-jni
	rm -f dist/ledgerline-*.jar
	$(MAVEN) -Pdist -Dnative=$(TARGET)/release -DskipTests package

## Half a minute of the main job on a small cluster, which loses a relay and a store node.
demo:
	cargo build --locked --profile demo -p ledgerline-bench
	$(TARGET)/demo/ledgerline-bench run demo --brief --console --allow-misses

## Runs a workload of bench/workloads: make bench WORKLOAD=corvid ARGS="--hedging false"
bench: $(BENCH)
	$(BENCH) run $(WORKLOAD) $(ARGS)

## Ledgerline beside other table formats on the same store. Two of them need Postgres.
bench-peers: $(BENCH) bench/peers/.venv/ready
	bench/peers/.venv/bin/pip install .
	$(BENCH) scale files --plans-only
	$(PEERS)/run.py plan $(ARGS)
	$(PEERS)/run.py commits $(ARGS)

## Everyday calls through Python, SQL and the command, beside deltalake, Lance and DuckLake.
bench-calls: $(BENCH) bench/peers/.venv/ready
	bench/peers/.venv/bin/pip install .
	$(PEERS)/calls.py $(ARGS)

## The TPC-H queries beside DuckLake, on a new handle and then again.
bench-queries: $(BENCH) bench/peers/.venv/ready
	bench/peers/.venv/bin/pip install .
	$(PEERS)/queries.py $(ARGS)

## Bulk append and full scan of TPC-H lineitem, beside deltalake and plain Parquet.
bench-lineitem: $(BENCH) bench/peers/.venv/ready
	bench/peers/.venv/bin/pip install .
	$(PEERS)/lineitem.py $(ARGS)

## Spark's loads, scans and a merge, beside Iceberg's own connector.
bench-spark: $(BENCH) jvm engines
	PATH="$(CURDIR)/.tools/bin:$$PATH" $(BENCH) with-store -- python bench/spark.py dist/ledgerline-spark-*.jar $(ARGS)

## How long `adopt` takes: make bench-adopt ARGS="--files 100000"
bench-adopt: $(BENCH) build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt deltalake numpy pyiceberg SQLAlchemy
	$(BENCH) with-store --set store.listing_lag_ms=0 -- .venv/bin/python bench/adopt.py $(ARGS)

## What long histories, many files and many tables cost: make bench-scale ARGS="history --versions 10000"
bench-scale: $(BENCH)
	$(BENCH) scale $(ARGS)

## The TPC-H queries through `lake.sql`, beside DataFusion: make tpch ARGS="--scale 0.1"
tpch: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt \
		datafusion==55.0.0 duckdb duckdb-extensions duckdb-extension-tpch
	.venv/bin/python bench/tpch.py $(ARGS)

$(BENCH):
	cargo build --locked --release -p ledgerline-bench

bench/peers/.venv/ready: bench/peers/requirements.txt
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet --requirement $<
	touch $@

## Builds, then runs all that goes by simulated time, and then the tests with real processes and clocks.
## Those have the machine to themselves, since a starved server looks like a dead one.
test:
	failed=0; \
	$(STAGES) --jobs 4 develop packages engines $(MORE_ENGINES) $(JAVA25_HOME)/bin/java lint || failed=1; \
	scripts/with-scratch $(STAGES) --jobs $$((($(CORES) + 3) / 4)) test-simulated || failed=1; \
	scripts/with-scratch $(STAGES) --jobs $$((($(CORES) + 7) / 8)) test-checks test-jvm test-python test-engines test-real || failed=1; \
	exit $$failed

# Clippy has a folder of its own, so that it does not wait for the build.
lint: .tools/ready small-core
	cargo fmt --all --check
	time cargo clippy --locked --workspace --all-targets --target-dir $(TARGET)/lint -- -D warnings
	for mutant in testing/sim/mutants/*.patch; do patch --dry-run -s -f -F0 -p1 < $$mutant || exit; done
	.tools/bin/ruff format --check
	.tools/bin/ruff check
	.tools/bin/mypy

## The library, its Java half and the benchmark may not link a SQL planner.
small-core:
	crates=$$(cargo tree --locked -p ledgerline -p ledgerline-bench -p ledgerline-jni --all-features --edges no-dev --prefix none) \
		&& ! grep -E '^(datafusion|sqlparser)' <<<"$$crates"

test-rust: test-simulated test-real
test-simulated: $(addprefix suite-,$(filter-out $(REAL_SUITES),$(SUITES))) test-docs
test-real: $(REAL_SUITES:%=suite-%) test-units test-buckets

suite-%: compile
	time $(CARGO_TEST) --no-fail-fast --test $*

test-units: compile
	time $(CARGO_TEST) --no-fail-fast --lib --bins

test-docs: compile
	time $(CARGO_TEST) --no-fail-fast --doc

test-buckets: develop packages
	time scripts/with-radosgw $(CARGO_TEST) --test contract -- --ignored s3
	time scripts/with-cluster $(CARGO_TEST) --test contract -- --ignored s3
	time scripts/with-azurite $(CARGO_TEST) --test contract -- --ignored azure
	time scripts/with-azurite .tools/bin/pytest -m azure python/tests/storage
	time scripts/with-radosgw .tools/bin/pytest -m ceph python/tests/storage python/tests/engines/test_access_keys.py

# No test may ask for the role of the machine that runs it.
suite-%: export AWS_EC2_METADATA_DISABLED := true
test-units test-docs test-buckets test-checks test-jvm test-engines: export AWS_EC2_METADATA_DISABLED := true

# NumPy would start a spinning thread for each core, in each of hundreds of processes.
test-python test-checks test-engines: export OPENBLAS_NUM_THREADS := 1

test-python: develop engines packages
	.tools/bin/python -m mypy.stubtest --mypy-config-file pyproject.toml ledgerline._native
	time .tools/bin/pytest --numprocesses auto --maxprocesses 16 --dist worksteal --durations 10

## Lints the Java, and tests it against the library as it is built, and then each packaged jar alone.
## Two runs of Maven must not download at once.
test-jvm: compile packages | engines $(MORE_ENGINES)
	time $(MAVEN) -Dnative=$(BUILT) -Dscratch=$(or $(TMPDIR),/tmp) --threads 3 --fail-at-end spotless:check checkstyle:check test
	time $(MAVEN) -Dnative=$(BUILT) -Dscratch=$(or $(TMPDIR),/tmp) --threads 3 --fail-at-end -Pdist -Ddist=$(TARGET)/jars \
		-Dtest=none -Dsurefire.failIfNoSpecifiedTests=false verify

## Trino, dbt, ClickHouse, DuckDB 2.0, Iceberg's sink for Kafka Connect, and its compatibility kit.
test-engines: develop $(MORE_ENGINES) $(JAVA25_HOME)/bin/java .tools/duckdb2/ready .tools/chdb/ready .tools/dbt/ready
	time JAVA25_HOME=$(JAVA25_HOME) scripts/with-radosgw .tools/bin/pytest -m "engines and ceph" python/tests/engines
	time JAVA25_HOME=$(JAVA25_HOME) .tools/bin/pytest -m "engines and not ceph" --numprocesses $$((($(CORES) + 7) / 8)) --dist worksteal python/tests/engines
	time PYTHONPATH=$(CURDIR)/.tools/duckdb2 .tools/bin/pytest -k duckdb --numprocesses $$((($(CORES) + 7) / 8)) --dist worksteal python/tests/engines

# Each has a folder of its own, as .tools has another DuckDB, and chDB and dbt would bring other versions of its packages.
.tools/duckdb2/ready .tools/chdb/ready .tools/dbt/ready: .tools/%/ready: python/tests/engines/requirements-%.txt | .tools/ready
	rm -rf $(@D)
	.tools/bin/pip install --quiet --no-deps --target $(@D) --requirement $<
	touch $@

$(CURDIR)/.tools/java25/lib/jvm/bin/java: | .tools/ready
	micromamba create --quiet --yes --prefix $(CURDIR)/.tools/java25 --override-channels --channel conda-forge openjdk=25

## Chromium for the console, Ceph for the bucket contract, libfaketime for wrong clocks, promtool for the alerts, and PostgreSQL for Debezium.
## Without one of them its tests fail in CI, and are skipped elsewhere.
packages:
	-command -v chromium || command -v chromium-browser || scripts/install-packages chromium
	-hash radosgw ceph-mon ceph-osd curl || scripts/install-packages radosgw ceph-mon ceph-osd curl
	-ls /usr/lib/*/faketime/libfaketimeMT.so.1 || scripts/install-packages libfaketime
	-command -v promtool || scripts/install-packages promtool || scripts/install-packages prometheus
	-ls /usr/lib/postgresql/*/bin/postgres || scripts/install-packages postgresql

## Spark, for examples/spark-submit, and Delta Lake for the tests of `adopt`.
engines: .tools/ready .tools/jars/spark/ready .tools/jars/delta/ready

# Two runs of Maven must not download at once.
.tools/jars/delta/ready: | .tools/jars/spark/ready
.tools/jars/trino/ready: | .tools/jars/delta/ready
.tools/jars/connect/ready: | .tools/jars/trino/ready
.tools/jars/kit/ready: | .tools/jars/connect/ready

.tools/jars/%/ready: python/tests/engines/jvm/pom.xml | .tools/ready
	rm -rf $(@D)
	mvn --quiet --batch-mode --file $< -P$* dependency:copy-dependencies -DoutputDirectory=$(abspath $(@D))
	touch $@

test-checks: develop packages
	cd testing/checks/go && go vet ./... && go test ./... && test -z "$$(gofmt -l .)"
	time .tools/bin/pytest --numprocesses $$((($(CORES) + 15) / 16)) --dist worksteal testing/checks/tests

## The black-box fault checks in full: see testing/checks/README.md.
check-store check-lake check-sequences check-losses: check-%: build
	.venv/bin/python -m testing.checks $* $(ARGS)

check-zombies: build
	.venv/bin/python -m testing.checks lake --faults '' --zombies 88 $(ARGS)

check-faces: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt pyiceberg
	.venv/bin/python -m testing.checks lake --sql 3 --engines 2 --movers 2 --maintainers 2 --retention 45 $(ARGS)

check-rows: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt pyiceberg duckdb-extensions $(addprefix duckdb-extension-,httpfs avro iceberg)
	.venv/bin/python -m testing.checks lake --engines 1 --row-changers 6 --changers 2 --maintainers 1 --retention 45 --freeze 10 --seconds 150 \
		--faults kill_server,freeze_server,stop_server,lost_answers,calls_twice,late_puts,kill_client $(ARGS)

check-shards: build
	.venv/bin/python -m testing.checks lake --nodes 3 --sharers 2 --changers 2 --copiers 1 --maintainers 3 --thorough 0.3 --retention 90 --freeze 20 --seconds 180 \
		--faults kill_server,freeze_server,stop_server,kill_relay,freeze_relay,lost_replies,late_puts,kill_node $(ARGS)

check-newcomers: build
	.venv/bin/python -m testing.checks lake --newcomers 3 --merge-keys 20000 --multi-table 0.2 $(ARGS)

check-meddling: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt pyiceberg
	.venv/bin/python -m testing.checks lake --keepers 2 --cold 2 --couriers 2 --historians 2 --doubters 4 \
		--sql 1 --movers 1 --engines 1 --bulk 3000 --maintainers 1 --retention 45 --seconds 240 --faults meddling $(ARGS)

check-edges: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt pyiceberg
	.venv/bin/python -m testing.checks lake --nodes 3 --changers 4 --rivals 1 --directors 1 --engines 2 --careless --maintainers 1 --retention 90 \
		--seconds 120 --faults lost_answers,kill_server,kill_client,late_puts,lost_replies,corrupt_disk_and_kill_all $(ARGS)

check-subscribers: build
	.venv/bin/pip install --quiet --constraint python/requirements-dev.txt pyiceberg
	.venv/bin/python -m testing.checks lake --nodes 3 --publishers 2 --followers 1 --engines 1 --maintainers 1 --retention 90 --freeze 10 --seconds 150 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,freeze_client,lost_replies,late_puts,refusals,kill_node $(ARGS)

check-races: build
	.venv/bin/python -m testing.checks lake --nodes 3 --redoers 2 --flooders 1 --followers 2 --maintainers 1 --retention 90 --freeze 10 --seconds 150 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,freeze_client,lost_replies,late_puts,refusals,kill_node $(ARGS)

check-openings: build
	.venv/bin/python -m testing.checks lake --nodes 3 --profile s3 --transactors 40 --overtakers 2 --copiers 1 --couriers 1 --via auto:10,inbox:1,direct:1 \
		--maintainers 1 --retention 90 --freeze 10 --calm 5 --seconds 180 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,kill_client,freeze_client,cut_off_clients,kill_all_but_the_store,lost_replies,late_puts,kill_node $(ARGS)

check-vouchers: build
	.venv/bin/python -m testing.checks lake --nodes 3 --profile s3 --vouchers --staging --relays 3 --rows 2000 --multi-table 0.3 \
		--transactors 40 --overtakers 1 --publishers 1 --cold 2 --couriers 1 --via auto:10,inbox:1,direct:1 --freeze 10 --calm 5 --seconds 180 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,kill_client,freeze_client,kill_all_but_the_store,lost_replies,late_puts,kill_node $(ARGS)

check-passing: build
	.venv/bin/python -m testing.checks lake --nodes 3 --vouchers --passing --relays 3 --publishers 2 --followers 1 --maintainers 1 --retention 90 --freeze 10 --seconds 150 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,freeze_client,lost_replies,late_puts,kill_node $(ARGS)

check-backups: build
	.venv/bin/python -m testing.checks lake --nodes 3 --copiers 2 --undroppers 8 --movers 1 --freeze 10 --seconds 150 \
		--faults kill_relay,freeze_relay,freeze_client,lost_replies,late_puts,refusals,lagging_listing,kill_node $(ARGS)

check-veterans: build
	.venv/bin/python -m testing.checks lake --nodes 3 --veterans 4 --twins 6 --replacers 3 --maintainers 1 --retention 90 --freeze 10 --seconds 150 \
		--faults kill_relay,freeze_relay,cut_off_relay,stop_server,freeze_client,lost_replies,late_puts,refusals,kill_node $(ARGS)

check-gateway: build
	.venv/bin/python -m testing.checks lake --nodes 3 --changers 2 --cold 2 --faults no_route,redirects $(ARGS)

check-crowds: build
	.venv/bin/python -m testing.checks lake --nodes 3 --crowd 375 --stragglers 2 --streams 100 --rate 200 --sustain \
		--thorough 0.03 --via auto --seconds 0 --calm 50 --freeze 35 --faults freeze_store,long_outage $(ARGS)

check-trim: build
	.venv/bin/python -m testing.checks lake --nodes 3 --tables 6 --sql 2 --movers 2 --leap 50 --seconds 70 \
		--faults kill_node,kill_client,lost_replies,late_puts,lagging_listing \
		--zombies 16 --zombie-cases 32 --moments 8 --calls transaction,transfer,sql,pin,trim $(ARGS)

check-corvid: build
	.venv/bin/python -m testing.checks lake --corvid --profile s3 --seconds 0 --calm 30 --freeze 10 \
		--faults kill_node,partition,kill_relay,outage $(ARGS)

check-unsafe: build
	testing/checks/unsafe

check-bundle:
	rm -rf dist/checks
	$(PYTHON) -m pip install --constraint python/requirements-dev.txt --target dist/checks . numpy pyiceberg
	-cp /usr/lib/*/faketime/libfaketimeMT.so.1 dist/checks

# Building the tests too gives every crate the features that `cargo test` asks for, so that
# DataFusion is compiled once. Clippy checks the examples, which need not be linked.
compile:
	time cargo build --locked --profile $(PROFILE) --workspace --lib --bins --tests

## A debug build in .tools, apart from .venv.
develop: compile .tools/ready
	rm -f .tools/bin/ledgerline
	printf '#!$(CURDIR)/.tools/bin/python\nfrom ledgerline_command import main\nmain()\n' > .tools/bin/ledgerline
	chmod +x .tools/bin/ledgerline
	ln -sf $(BUILT)/$(LIBRARY) python/ledgerline/_native.abi3.so

format: .tools/ready
	cargo fmt --all
	.tools/bin/ruff check --fix-only
	.tools/bin/ruff format
	$(MAVEN) spotless:apply

clean:
	rm -rf .tools .venv bench/peers/.venv target jvm/target jvm/*/target python/ledgerline/_native.abi3.so

.tools/ready: python/requirements-dev.txt
	$(PYTHON) -m venv .tools
	.tools/bin/pip install --quiet --requirement $<
	echo $(CURDIR)/python > "$$(.tools/bin/python -c 'import site; print(site.getsitepackages()[0])')/ledgerline.pth"
	touch $@
