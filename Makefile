# Each target first installs whatever it needs and the machine lacks (Debian 12, with Rust).

.PHONY: build guide quick lint build-tests test lists reference bugs soak races fuzz demo deb rpm studio clean

build:
	@scripts/install-missing build run
	cargo build --release --locked --bin glockworks --bin audit

# Renews the counts that release builds are optimised for. Do it before a release, and before timing a change.
guide:
	@scripts/install-missing build run guide
	guide/train

# For editing and trying, in target/quick. Never time this build.
quick:
	@scripts/install-missing build run
	cargo build --profile quick --locked --bin glockworks

# In a folder of its own, since cargo locks the one that it builds in.
lint:
	@scripts/install-missing build lint
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --target-dir target/lint -- -D warnings

build-tests:
	@scripts/install-missing build
	cargo test --workspace --locked --no-run

# Everything in one queue, the builds and the lints too (tests/README.md). RENEW=1 writes down what each test needed.
# ONLY names tests or groups, and TIMES repeats them.
test:
	@scripts/install-missing build run lint test
ifeq ($(ONLY)$(TIMES),)
	scripts/lists --check
	scripts/links
	cargo fetch --locked
	scripts/isolated tests/run target/release --build $(if $(RENEW),--renew)
else
	@$(MAKE) --no-print-directory --jobs=2 build build-tests
	scripts/isolated tests/run target/release $(if $(RENEW),--renew) $(if $(TIMES),--times $(TIMES)) $(ONLY)
endif

# The known issues and the journal's index, from the keys of the journal's files.
lists:
	@scripts/install-missing lists
	scripts/lists

# docs/reference.md, from the commands' help and the configuration's comments.
reference:
	@scripts/install-missing build
	WRITE_REFERENCE=1 cargo test --profile quick --locked --workspace --lib --bins the_reference_is

# Only the scripts that show bugs (tests/bugs/README.md), on the quick build. ONLY names folders or scripts.
bugs: quick
	@scripts/install-missing test
	scripts/isolated tests/bugs/run target/quick $(if $(TIMES),--times $(TIMES)) $(ONLY)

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

# Each fuzz target for this long, and then the property tests, from fresh seeds (docs/fuzzing.md).
SECONDS_EACH ?= 60
fuzz:
	@scripts/install-missing build
	FUZZ_SECONDS=$(SECONDS_EACH) cargo test --workspace --locked --no-fail-fast -- fuzz --nocapture
	cargo test --locked --no-fail-fast --package glockworks-format --package glockworks-lock

demo:
	@scripts/install-missing build run
	cargo build --release --locked --bin glockworks
	@scripts/isolated target/release/glockworks demo --plot target/demo.svg

deb: build
	@scripts/install-missing deb
	@packaging/make-deb

rpm: build
	@scripts/install-missing rpm
	@packaging/make-rpm

# Blender and OpenImageIO on several nodes, compared with a local disk (docs/studio.md).
studio: build
	@scripts/install-missing studio
	@scripts/isolated scripts/studio

clean:
	cargo clean
