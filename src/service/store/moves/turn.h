#pragma once

#include <functional>
#include <span>

#include "service/store/etcd/group_link.h"
#include "service/store/slices/deed.h"

namespace kvod::store {

// What anybody can see of the moves in one group.
struct GroupState {
  static GroupState read(GroupLink& link, std::uint32_t group, std::size_t groups);

  // A mover is at work in the group, or was killed there.
  bool is_taken() const;
  bool operator==(const GroupState&) const = default;

  Deed deed;
  std::string token;
};

class TurnLost : public Error {
 public:
  using Error::Error;
};

// One mover's right to change one group. The group stores a token, which each write compares and
// replaces by one that has never been used. So nothing lands twice or out of order, or after
// another mover has taken its turn or the group's disks have gone back. Every call throws TurnLost
// then.
class Turn {
 public:
  // `mover` is a number that no other mover has had.
  Turn(GroupLink& link, const GroupState& seen, std::uint64_t mover);

  // These do nothing but check the token if they are given nothing. An empty value is no key.
  void write(kv::Operations operations);
  // Sees all that the group had at the last write.
  std::vector<Entry> read(std::span<const std::string> keys);
  void release();

  // Visits the keys from `from` to before `until`, in order and `page` at a time. One that is made
  // or erased meanwhile may be missed.
  using Visit = std::function<void(std::vector<std::string>)>;
  void list(std::string from, const std::string& until, std::size_t page, const Visit& visit);

 private:
  void write_under(std::string next, kv::Operations operations);
  kv::TransactionResult look_up(kv::Transaction& reads);

  GroupLink& link_;
  std::uint32_t group_;
  std::uint64_t mover_;
  std::uint64_t writes_ = 0;
  std::string token_;
};

}  // namespace kvod::store
