#pragma once

#include <sys/types.h>

#include <initializer_list>
#include <string>
#include <vector>

#include "base/os/descriptor.h"

namespace kvod::os {

struct Pipe {
  Descriptor read_end;
  Descriptor write_end;
};

// A child inherits neither end, unless it is redirected.
Pipe make_pipe();

struct Redirect {
  int ours;
  int its;  // such as STDOUT_FILENO
};

// Starts a program from PATH, with no shell. Fails as a system call does, with -1 and errno.
pid_t spawn(const std::vector<std::string>& arguments, std::initializer_list<Redirect> redirects);

// What exec takes. It points into `arguments`.
std::vector<char*> argv_of(const std::vector<std::string>& arguments);

}  // namespace kvod::os
