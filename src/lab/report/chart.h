#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kvod::lab {

// A line chart whose vertical axis starts at zero.
struct Chart {
  struct Point {
    double x = 0;
    double y = 0;
    std::string note;  // a point with a note is drawn as a dot
  };
  struct Curve {
    std::string label;
    std::vector<Point> points;
  };
  // A shaded stretch of the horizontal axis.
  struct Band {
    double from = 0;
    double until = 0;
    std::string label;
    bool alarming = false;
  };

  std::string title;
  std::string x_label;
  bool log_x = false;
  std::vector<Curve> curves;  // the first is the subject, and is drawn boldest
  std::vector<Band> bands;

  // A <figure> with inline SVG and a legend; nothing if there are no points.
  std::string html() const;
};

std::string escape_html(std::string_view text);

}  // namespace kvod::lab
