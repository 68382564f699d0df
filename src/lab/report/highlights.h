#pragma once

#include <string>
#include <vector>

#include "lab/report/report.h"

// The report in words, as both the terminal and the page show it.
namespace kvod::lab {

struct Highlight {
  std::string label;
  std::string value;
  std::string detail;
};

std::vector<Highlight> highlights(const Report& report);
std::string describe_run(const history::Facts& facts);

// Three significant digits or a whole number, with commas between thousands.
std::string readable(double value);

}  // namespace kvod::lab
