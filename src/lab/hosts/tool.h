#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <string>
#include <string_view>
#include <vector>

namespace kvod::lab {

// Goes before the name of a program that is to be looked up on PATH.
inline constexpr const char* kFromPath = "/usr/bin/env";

// Runs a program to its end, with no shell. Throws Error, with all that it printed, if it fails.
void run_program(const std::vector<std::string>& arguments);
// The same for a command of our own making, whose words are parted by single spaces.
void run_tool(std::string_view command);

// A command whose standard output is JSON has its progress go to standard error.
inline std::FILE*& progress_file() {
  static std::FILE* file = stdout;
  return file;
}

// Prints a line of progress at once, even into a pipe.
template <typename... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print(progress_file(), "{}\n", fmt::format(format, std::forward<Args>(args)...));
  std::fflush(progress_file());
}

}  // namespace kvod::lab
