#include "lab/report/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "lab/report/highlights.h"

namespace kvod::lab {
namespace {

constexpr double kLeft = 62;
constexpr double kRight = 930;
constexpr double kTop = 22;
constexpr double kBottom = 280;

// Maps values to pixels, and is widened to end on round numbers.
class Axis {
 public:
  Axis(double low, double high, bool log, double from_px, double to_px)
      : log_(log), from_px_(from_px), to_px_(to_px) {
    if (log) {
      const int first = static_cast<int>(std::floor(std::log10(low)));
      const int last = std::max(first + 1, static_cast<int>(std::ceil(std::log10(high))));
      for (int power = first; power <= last; ++power) ticks_.push_back(std::pow(10, power));
      return;
    }
    const double step = round_step(high > 0 ? high / 6 : 1);
    do {
      ticks_.push_back(static_cast<double>(ticks_.size()) * step);
    } while (ticks_.back() < high - step * 1e-6 || ticks_.size() < 2);
  }

  const std::vector<double>& ticks() const { return ticks_; }
  double operator()(double value) const {
    const double share =
        (scaled(value) - scaled(ticks_.front())) / (scaled(ticks_.back()) - scaled(ticks_.front()));
    return std::lerp(from_px_, to_px_, std::clamp(share, 0.0, 1.0));
  }

 private:
  static double round_step(double least) {
    const double power = std::pow(10, std::floor(std::log10(least)));
    for (const double factor : {1.0, 2.0, 2.5, 5.0}) {
      if (factor * power >= least) return factor * power;
    }
    return 10 * power;
  }
  double scaled(double value) const { return log_ ? std::log(value) : value; }

  bool log_;
  double from_px_;
  double to_px_;
  std::vector<double> ticks_;
};

std::string draw_grid(const Axis& x, const Axis& y) {
  std::string svg;
  for (const double tick : y.ticks()) {
    svg += fmt::format(R"(<path class="grid" d="M{0} {2:.1f}H{1}"/>)"
                       R"(<text class="end" x="{3}" y="{2:.1f}" dy="4">{4}</text>)",
                       kLeft, kRight, y(tick), kLeft - 8, readable(tick));
  }
  for (const double tick : x.ticks()) {
    svg += fmt::format(R"(<path class="grid" d="M{0:.1f} {1}v5"/>)"
                       R"(<text x="{0:.1f}" y="{1}" dy="19">{2}</text>)",
                       x(tick), kBottom, readable(tick));
  }
  return svg;
}

std::string draw_band(const Chart::Band& band, const Axis& x) {
  return fmt::format(
      R"(<rect class="{}" x="{:.1f}" y="{}" width="{:.1f}" height="{}"><title>{}</title></rect>)",
      band.alarming ? "fault" : "band", x(band.from), kTop,
      std::max(1.0, x(band.until) - x(band.from)), kBottom - kTop, escape_html(band.label));
}

std::string draw_curve(const Chart::Curve& curve, std::size_t index, const Axis& x, const Axis& y) {
  std::string line;
  std::string dots;
  for (const Chart::Point& point : curve.points) {
    line += fmt::format("{:.1f},{:.1f} ", x(point.x), y(point.y));
    if (point.note.empty()) continue;
    dots += fmt::format(R"(<circle cx="{0:.1f}" cy="{1:.1f}" r="4"/>)"
                        R"(<text x="{0:.1f}" y="{1:.1f}" dy="-10">{2}</text>)",
                        x(point.x), y(point.y), escape_html(point.note));
  }
  return fmt::format(R"(<g class="c{}"><polyline points="{}"><title>{}</title></polyline>{}</g>)",
                     index, line, escape_html(curve.label), dots);
}

}  // namespace

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string Chart::html() const {
  double least_x = std::numeric_limits<double>::infinity();
  double most_x = 0;
  double most_y = 0;
  for (const Curve& curve : curves) {
    for (const Point& point : curve.points) {
      least_x = std::min(least_x, point.x);
      most_x = std::max(most_x, point.x);
      most_y = std::max(most_y, point.y);
    }
  }
  if (std::isinf(least_x)) return {};
  const Axis x(least_x, most_x, log_x, kLeft, kRight);
  const Axis y(0, most_y, false, kBottom, kTop);

  std::string svg;
  for (const Band& band : bands) svg += draw_band(band, x);
  svg += draw_grid(x, y);
  std::string lines;
  std::string legend;
  for (std::size_t index = 0; index < curves.size(); ++index) {
    if (curves[index].points.empty()) continue;
    lines.insert(0, draw_curve(curves[index], index, x, y));
    legend +=
        fmt::format(R"(<li><i class="c{}"></i>{}</li>)", index, escape_html(curves[index].label));
  }
  return fmt::format(
      R"(<figure><h2>{0}</h2><svg viewBox="0 0 960 325" role="img" aria-label="{0}">)"
      R"({1}{2}<text x="496" y="320">{3}</text></svg><ul>{4}</ul></figure>)"
      "\n",
      escape_html(title), svg, lines, escape_html(x_label), legend);
}

}  // namespace kvod::lab
