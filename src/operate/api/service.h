#pragma once

#include <variant>

#include "operate/api/call.h"
#include "operate/api/gate.h"

namespace kvod::api {

// Turns requests into answers, and whatever goes wrong into a problem. Any thread may call it.
class Service {
 public:
  // There must be a handler for each operation but `describeApi`. One that takes no key must not
  // block.
  Service(Gate& gate, Handlers handlers);

  // Whether the body that follows this head is a file. Throws a Problem if it is, and its key may
  // not send one, so that no stranger takes the memory.
  bool awaits_a_file(Time now, const Request& head) const;
  // Takes any bytes, and does not block.
  std::variant<Call, Answer> receive(Time now, const Request& request) const;
  // Blocks for as long as the store takes.
  Answer carry_out(const Call& call) const;

 private:
  Answer answer_anybody(Time now, Match match) const;

  Gate& gate_;
  Router router_;
  Handlers handlers_;
};

}  // namespace kvod::api
