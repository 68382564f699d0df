#pragma once

#include <algorithm>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <vector>

#include "base/io/socket.h"

namespace kvod::io {

class Receiver;

// What the kernel says about one read.
struct Receipt {
  Address from;
  std::size_t bytes = 0;
  std::size_t stride = 0;       // of its datagrams
  std::optional<Time> arrived;  // if the kernel stamped it
  std::uint32_t overflows = 0;  // of the socket, since the last receipt

  std::size_t count() const { return bytes == 0 ? 1 : (bytes + stride - 1) / stride; }
};

// Describes the next read and copies its first bytes, but leaves it waiting. Empty if none is.
std::optional<Receipt> peek(Socket& socket, std::span<std::uint8_t> first_bytes);

// One read: a datagram, or with UDP_GRO a train of them from one sender, all of one size but the
// last. Every line that it is on shares it, and it is reused when the last is done.
class Parcel {
 public:
  Parcel(Receiver& home, std::size_t capacity)
      : home_(home), bytes_(std::make_unique_for_overwrite<std::uint8_t[]>(capacity)) {}

  Address from() const { return receipt_.from; }
  std::optional<Time> arrived() const { return receipt_.arrived; }
  std::size_t bytes() const { return receipt_.bytes; }
  std::size_t count() const { return receipt_.count(); }
  // Empty unless it is all one run of a block's packets. Their headers were checked as it was read,
  // while they were in the cache, and once for all the ports that hear it.
  const std::optional<wire::Packets>& packets() const { return packets_; }
  std::size_t stride() const { return receipt_.stride; }
  ByteView datagrams() const { return {bytes_.get(), receipt_.bytes}; }
  ByteView datagram(std::size_t index) const {
    const std::size_t at = index * receipt_.stride;
    return {bytes_.get() + at, std::min(receipt_.stride, receipt_.bytes - at)};
  }

 private:
  friend class Receiver;
  friend void intrusive_ptr_add_ref(Parcel* parcel) { ++parcel->holders_; }
  friend void intrusive_ptr_release(Parcel* parcel) { parcel->release(); }
  void release();
  void describe(const Receipt& receipt);

  Receiver& home_;
  std::unique_ptr<std::uint8_t[]> bytes_;
  std::size_t holders_ = 0;
  Receipt receipt_;
  std::optional<wire::Packets> packets_;
};

using ParcelRef = boost::intrusive_ptr<Parcel>;

// Reads sockets into a pool of parcels, which it outlives.
class Receiver {
 public:
  explicit Receiver(bool gro);

  static constexpr Duration kLongestBehind = std::chrono::milliseconds(100);
  enum class Read : std::uint8_t { kInOrder, kSkipped };

  // Appends what is waiting, up to an amount that is still in the cache when it is delivered. Of a
  // perishable socket that it has not emptied for kLongestBehind, it keeps only the newest.
  Read read(Socket& socket, std::vector<ParcelRef>& parcels);

  // As if `datagram` had been read alone.
  ParcelRef copy(Address from, ByteView datagram, std::optional<Time> arrived);

  std::uint64_t datagrams() const { return datagrams_; }
  std::uint64_t overflows() const { return overflows_; }

 private:
  friend class Parcel;

  void stock();
  bool read_some(Socket& socket, std::vector<ParcelRef>& parcels);
  void skip_to_newest(Socket& socket, std::vector<ParcelRef>& parcels, std::size_t first);
  bool read_once(Socket& socket, std::vector<ParcelRef>& parcels);

  std::size_t capacity_;
  std::vector<std::unique_ptr<Parcel>> all_;
  std::vector<Parcel*> free_;  // the last one freed, and so the warmest, is used first
  std::uint64_t datagrams_ = 0;
  std::uint64_t overflows_ = 0;
};

}  // namespace kvod::io
