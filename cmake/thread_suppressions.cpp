// What ThreadSanitizer reports inside libraries, and why each is harmless.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() {
  return
      // Debian's cpp-httplib is not instrumented, so the guards of its static tables and regular
      // expressions go unseen.
      "called_from_lib:libcpp-httplib.so\n"
      "race:Matcher<std::__cxx11::regex_traits\n"
      // Nor are FFmpeg and its helpers, whose threads hand over pictures by atomic counts.
      "called_from_lib:libavcodec.so\n"
      "called_from_lib:libavfilter.so\n"
      "called_from_lib:libavutil.so\n"
      "called_from_lib:libswscale.so\n"
      "called_from_lib:libx264.so\n"
      "called_from_lib:libzimg.so\n"
      // Threads that compile a regular expression write the same byte to std::ctype's cache.
      "race:std::__detail::_Scanner\n"
      // Asio orders this reference count with a fence, which the sanitizer does not model.
      "race:~shared_target_executor\n";
}
