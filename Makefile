JOBS ?= $(shell nproc)

.PHONY: build test lint format packages clean

build: packages
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)

test: build lint
	ctest --test-dir build -j $(JOBS) --output-on-failure

lint: build
	scripts/lint

format:
	find src tests bench -name '*.cpp' -o -name '*.h' -o -name '*.proto' | xargs clang-format-19 -i

packages:
	@scripts/install-packages packages.txt

clean:
	rm -rf build build-*
