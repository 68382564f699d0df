#pragma once

#include <cstdint>
#include <string>

namespace kvod::io {

// The name of the interface that has this address. Empty if none has.
std::string interface_with(std::uint32_t ip);

}  // namespace kvod::io
