JOBS ?= $(shell nproc)

.PHONY: build demo bundle deb test lint format packages clean

build: packages
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)

test: build lint
	ctest --test-dir build -j $(JOBS) --output-on-failure

demo: build
	@scripts/demo

bundle: build
	rm -rf dist/kvod
	scripts/bundle build/kvod dist/kvod

deb: build
	packaging/debian/build build/kvod dist

lint: build
	scripts/lint

format:
	find src tests bench -name '*.cpp' -o -name '*.h' -o -name '*.proto' | xargs clang-format-19 -i

packages:
	@scripts/install-packages packages.txt

clean:
	rm -rf build build-*
