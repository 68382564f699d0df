#include "service/store/etcd/store_name.h"

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/session_report.h"

namespace kvod::store {

std::string name_of_store(Client& client) {
  while (true) {
    if (const auto name = client.read(keys::kStoreName)) return name->value;
    const std::string now = encode(date_now());
    client.commit({when({has_value(keys::kStoreName, "")}, {put(keys::kStoreName, now)})});
  }
}

}  // namespace kvod::store
