#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/office/records.h"
#include "service/store/subscribers/log_reader.h"

namespace kvod::api {
namespace {

Answer list_records(Backend& backend, const Call& call) try {
  const auto [issues, cursor] = backend.borrow_clients()->subscribers.read_issued(
      call.parameter("after"), Page::limit_of(call));
  fmt::memory_buffer items;
  for (const store::Bill::Issue& issue : issues) {
    if (items.size() > 0) items.push_back(',');
    office::write_record(issue, items);
  }
  return {.text = fmt::format(R"({{"items":[{}],"next":"{}"}})",
                              std::string_view(items.data(), items.size()), cursor)};
} catch (const store::CursorLost& lost) {
  throw Problem(Status::kGone, "{}: begin again with no `after`", lost.what());
}

}  // namespace

Routes route_records() { return {{"listRecords", list_records}}; }

}  // namespace kvod::api
