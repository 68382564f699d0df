#include "base/core/unicode.h"

#include <utf8proc.h>

#include <cstdlib>
#include <memory>

namespace kvod {
namespace {

std::string composed(std::string_view text, unsigned options) {
  utf8proc_uint8_t* mapped = nullptr;
  const utf8proc_ssize_t length = utf8proc_map(
      reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &mapped,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | options));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(mapped, std::free);
  if (length < 0) return std::string(text);
  return {mapped, mapped + length};
}

}  // namespace

std::string canonical(std::string_view text) { return composed(text, 0); }

std::string folded(std::string_view text) {
  return composed(text, UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_STRIPMARK | UTF8PROC_IGNORE);
}

}  // namespace kvod
