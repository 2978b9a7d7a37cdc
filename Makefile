.PHONY: test lint test-rust

test: lint test-rust

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

test-rust:
	cargo test --locked --workspace
	scripts/with-radosgw cargo test --locked --workspace --test contract -- --ignored
