JOBS ?= $(shell nproc)
HALF_THE_JOBS = $(shell echo $$((($(JOBS) + 1) / 2)))
# A test that keeps time takes about one core on average, and several in bursts. A node that waits
# for a core refuses viewers, so half of the cores are left free, and on two such a test runs alone.
TIMED_JOBS = $(shell echo $$(($(JOBS) > 1 ? $(JOBS) / 2 : 1)))
FUZZ_SECONDS ?= 300
SINCE ?= HEAD
SANITIZED := build-address build-thread
CTEST = ctest --output-on-failure --no-tests=error

.PHONY: build build-tests $(SANITIZED) test audit fuzz lint format bench demo bundle deb clean
.PHONY: packages test-packages quick changed fresh-machine box-on-arm ffmpeg-7 generated players
.PHONY: untimed untimed-address untimed-thread timed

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
	cmake --build $@ -j $(HALF_THE_JOBS)

# The three builds and the lint go side by side, and each build's untimed tests follow it at once.
# The tests that keep time run last, with nothing else at work. The property tests take their seed
# from the sources, so a failure repeats.
test: export RC_PARAMS ?= seed=$(firstword $(shell find src -type f | sort | xargs cat | cksum))
test:
	$(MAKE) -j 5 -k --no-print-directory players lint untimed untimed-address untimed-thread; \
	  untimed=$$?; $(MAKE) --no-print-directory timed && exit $$untimed

untimed: build-tests
	$(CTEST) -j $(JOBS) --test-dir build -LE real_time --output-junit untimed.xml

untimed-address untimed-thread: untimed-%: build-%
	$(CTEST) -j $(HALF_THE_JOBS) --test-dir build-$* -LE real_time --output-junit untimed.xml

timed: build-tests $(SANITIZED) players
	@mkdir -p build-all
	@echo 'subdirs($(addprefix ../,build $(SANITIZED)))' >build-all/CTestTestfile.cmake
	$(CTEST) -j $(TIMED_JOBS) --test-dir build-all -L real_time --output-junit timed.xml

# A timed test has no network, and Debian has no hls.js, Shaka Player or dash.js.
players: test-packages
	@mkdir -p build/web-players
	cp tests/web-players/package*.json build/web-players
	cd build/web-players && npm ci --ignore-scripts --no-audit --prefer-offline

quick: build-tests
	$(CTEST) -j $(JOBS) --test-dir build -L virtual_time

changed: build-tests players
	JOBS=$(TIMED_JOBS) scripts/test-changed $(SINCE)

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
