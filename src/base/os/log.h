#pragma once

#include <functional>
#include <string>

// Standard error, for a program that must go on whether or not anybody reads it. A thread of its
// own writes it. If that falls a megabyte behind the oldest text is lost, and if the reader has
// gone, all is. At exit the program waits for the rest only while the reader is taking it.
namespace kvod::os {

// From any thread. Never blocks and never fails.
void log(std::string text);

// A descriptor for a child's standard error. Each line, with its end, goes to the `take` of the
// first call, from a thread of its own. So the child never blocks.
int log_descriptor(const std::function<void(std::string)>& take = log);

}  // namespace kvod::os
