// x265 3.5 leaks a copy of its parameters each time that an encoder opens.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() { return "leak:libx265\n"; }
