// What the sanitizer builds and the linter parse once for all tests.
#include <gmock/gmock.h>

#include "common_headers.h"
