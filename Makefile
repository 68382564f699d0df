JOBS ?= $(shell nproc)
FUZZ_SECONDS ?= 300
SINCE ?= HEAD
SANITIZED := build-address build-thread
CTEST = JOBS=$(JOBS) scripts/run-tests

.PHONY: build build-tests $(SANITIZED) test audit fuzz lint format bench demo bundle deb clean
.PHONY: packages test-packages quick changed fresh-machine box-on-arm ffmpeg-7 generated players
.PHONY: all-builds untimed timed

build: packages
	cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF
	cmake --build build -j $(JOBS)

generated: test-packages
	cmake -S . -B build -G Ninja -DBUILD_TESTING=ON
	cmake --build build -j $(JOBS) --target generated_headers own_code_only

build-tests: generated
	cmake --build build -j $(JOBS)

$(SANITIZED): build-%: test-packages
	cmake -S . -B $@ -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DKVOD_SANITIZE=$*
	cmake --build $@ -j $(JOBS)

# One step runs at a time, on all the cores, and a failure stops only what needs its result. The
# property tests take their seed from the sources, so a failure repeats.
test: export RC_PARAMS ?= seed=$(firstword $(shell find src -type f | sort | xargs cat | cksum))
test:
	@scripts/check-disk
	$(MAKE) -j 1 -k --no-print-directory untimed timed lint

all-builds: build-tests $(SANITIZED) players
	@mkdir -p build-all
	@echo 'subdirs($(addprefix ../,build $(SANITIZED)))' >build-all/CTestTestfile.cmake

untimed: all-builds
	$(CTEST) build-all -LE real_time --output-junit untimed.xml

timed: all-builds
	$(CTEST) build-all -L real_time --output-junit timed.xml

# A timed test has no network, and Debian has no hls.js, Shaka Player or dash.js.
players: test-packages
	@mkdir -p build/web-players
	cp tests/web-players/package*.json build/web-players
	cd build/web-players && npm ci --ignore-scripts --no-audit --prefer-offline

quick: build-tests
	$(CTEST) build -L virtual_time

changed: build-tests players
	JOBS=$(JOBS) scripts/test-changed $(SINCE)

fresh-machine:
	@echo debootstrap | scripts/install-packages -
	JOBS=$(JOBS) scripts/fresh-machine

box-on-arm: packages
	@printf '%s\n' g++-arm-linux-gnueabihf g++-aarch64-linux-gnu qemu-user | scripts/install-packages -
	JOBS=$(JOBS) scripts/box-on-arm armhf arm64

ffmpeg-7: test-packages
	JOBS=$(JOBS) scripts/with-ffmpeg-7

audit: build
	PYTHONPATH=tests /usr/bin/python3 -B -m audit

fuzz: test-packages
	cmake -S . -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DKVOD_SANITIZE=address \
	  -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link
	cmake --build build-fuzz -j $(JOBS) --target fuzzer
	cd build-fuzz && mkdir -p corpus && tests/fuzz/fuzzer corpus -fork=$(JOBS) -timeout=30 \
	  -ignore_timeouts=0 -ignore_ooms=0 -max_total_time=$(FUZZ_SECONDS)

bench: build-tests
	@scripts/install-packages bench/packages.txt
	@bench/compare

demo: build
	@scripts/demo

bundle: build
	rm -rf dist/kvod
	scripts/bundle build/kvod dist/kvod

deb: build
	@scripts/install-packages packaging/packages.txt
	packaging/debian/build build/kvod dist

lint: generated
	JOBS=$(JOBS) scripts/lint

format:
	find bench cmake packaging scripts src tests -name '*.cpp' -o -name '*.h' -o -name '*.proto' | xargs clang-format-19 -i

packages:
	@scripts/install-packages packages.txt

test-packages:
	@scripts/install-packages packages.txt packaging/packages.txt tests/packages.txt

clean:
	rm -rf build build-*
