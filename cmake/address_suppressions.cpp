// x265 3.5 leaks a copy of its parameters each time that an encoder opens. An encoder that is never
// closed still shows, by the memory that FFmpeg holds for it.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() {
  return "leak:x265_malloc\nleak:x265_copy_params\nleak:x265_param_parse\n";
}
