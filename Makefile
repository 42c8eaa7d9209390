# Each target first installs whatever it needs and the machine lacks (Debian 12, with Rust).

.PHONY: build lint build-tests test lists bugs soak races fuzz demo deb studio clean

build:
	@scripts/install-missing build run
	cargo build --release --locked

lint:
	@scripts/install-missing build lint
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

build-tests: lint
	cargo test --workspace --locked --no-run

# Side by side, because the release build spends most of its minutes on one core.
test:
	@scripts/install-missing build run lint test
	scripts/lists --check
	@$(MAKE) --no-print-directory --jobs=2 build build-tests
	scripts/isolated cargo test --workspace --locked --offline --no-fail-fast
	scripts/isolated target/release/audit short
	scripts/isolated tests/bugs/run target/release

# The known issues and the journal's index, from the keys of the journal's files.
lists:
	scripts/lists

# The scripts that show bugs, fixed and open (tests/bugs/README.md). ONLY names folders or scripts.
bugs: build
	@scripts/install-missing test
	scripts/isolated tests/bugs/run target/release $(ONLY)

# Faults from fresh seeds, checked against the promises (docs/promises.md).
MINUTES ?= 60
CLUSTERS ?= 1
NODES ?= 3,4,8
soak: build
	@scripts/install-missing test
	scripts/isolated target/release/audit soak --minutes $(MINUTES) --clusters $(CLUSTERS) --nodes $(NODES)

# Pairs of calls from fresh seeds, checked against a local file system's answers (docs/promises.md).
races: build
	scripts/isolated target/release/audit races --minutes $(MINUTES)

# Each fuzz target for this long, from fresh seeds (docs/fuzzing.md).
SECONDS_EACH ?= 60
fuzz:
	@scripts/install-missing build
	FUZZ_SECONDS=$(SECONDS_EACH) cargo test --workspace --locked --no-fail-fast -- fuzz --nocapture

demo: build
	@scripts/isolated target/release/glockworks demo --plot target/demo.svg

deb: build
	@scripts/install-missing deb
	@packaging/make-deb

# Blender and OpenImageIO on several nodes, compared with a local disk (docs/studio.md).
studio: build
	@scripts/install-missing studio
	@scripts/isolated scripts/studio

clean:
	cargo clean
