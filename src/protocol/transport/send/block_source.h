#pragma once

#include "base/core/time.h"
#include "protocol/wire/block.h"

namespace kvod::transport {

// Where a Sender gets its film: a server's shelf, or an access node's synch buffer.
// No call may re-enter the sender.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Null if the block is not here yet. Sender::arrived says when it is.
  virtual wire::BlockRef find(Time now, const wire::BlockName& name) = 0;
  // The block will be wanted within about a second.
  virtual void expect(Time now, const wire::BlockName& name) = 0;
  // Only a hint to the cache: the block is about to be looked for.
  virtual void prefetch(const wire::BlockName& /*name*/) const {}
  // A block that was found a while ago is only now being sent.
  virtual void note_use(Time /*now*/, const wire::BlockName& /*name*/) {}
  // A rider has waited for the block longer than film on its way should take.
  virtual void overdue(Time /*now*/, const wire::BlockName& /*name*/) {}
};

}  // namespace kvod::transport
