#pragma once

#include <algorithm>

#include "service/store/etcd/client.h"
#include "service/store/etcd/group_link.h"

namespace kvod::store {

class ClientLink : public GroupLink {
 public:
  explicit ClientLink(Client& client) : client_(client) {}

  kv::TransactionResult commit(kv::Transaction& request) override {
    return client_.commit_message(request);
  }
  kv::TransactionResult look_up(kv::Transaction& reads) override {
    return client_.look_up_message(reads);
  }

 private:
  Client& client_;
};

// For upkeep. It rests for twice as long as each request took, so it yields to a store that is
// busy.
class YieldingLink final : public ClientLink {
 public:
  explicit YieldingLink(Client& client, std::stop_token stop = {})
      : ClientLink(client), stop_(std::move(stop)) {}

  kv::TransactionResult commit(kv::Transaction& request) override {
    const Time asked = std::chrono::steady_clock::now();
    return after_a_rest(asked, ClientLink::commit(request));
  }
  kv::TransactionResult look_up(kv::Transaction& reads) override {
    const Time asked = std::chrono::steady_clock::now();
    return after_a_rest(asked, ClientLink::look_up(reads));
  }

 private:
  kv::TransactionResult after_a_rest(Time asked, kv::TransactionResult answer) const {
    const Duration taken = std::chrono::steady_clock::now() - asked;
    if (!rest(stop_, std::min<Duration>(2 * taken, std::chrono::seconds(1)))) {
      throw Unanswered("the work was stopped");
    }
    return answer;
  }

  std::stop_token stop_;
};

}  // namespace kvod::store
