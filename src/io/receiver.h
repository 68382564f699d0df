#pragma once

#include <algorithm>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <vector>

#include "io/socket.h"

namespace kvod::io {

class Receiver;

// One read: a datagram, or with UDP_GRO a train of them from one sender, all of one size but the
// last. Every line that it is on shares it, and it is reused when the last is done.
class Parcel {
 public:
  Parcel(Receiver& home, std::size_t capacity)
      : home_(home), bytes_(std::make_unique_for_overwrite<std::uint8_t[]>(capacity)) {}

  Address from() const { return from_; }
  std::optional<Time> arrived() const { return arrived_; }  // if the kernel stamped it
  std::size_t bytes() const { return size_; }
  std::size_t count() const { return size_ == 0 ? 1 : (size_ + stride_ - 1) / stride_; }
  ByteView datagram(std::size_t index) const {
    return {bytes_.get() + index * stride_, std::min(stride_, size_ - index * stride_)};
  }

 private:
  friend class Receiver;
  friend void intrusive_ptr_add_ref(Parcel* parcel) { ++parcel->holders_; }
  friend void intrusive_ptr_release(Parcel* parcel) { parcel->release(); }
  void release();

  Receiver& home_;
  std::unique_ptr<std::uint8_t[]> bytes_;
  std::size_t holders_ = 0;
  Address from_;
  std::optional<Time> arrived_;
  std::size_t size_ = 0;
  std::size_t stride_ = 0;
};

using ParcelRef = boost::intrusive_ptr<Parcel>;

// Reads sockets into a pool of parcels, which it outlives.
class Receiver {
 public:
  explicit Receiver(bool gro);

  // Appends what is waiting, up to an amount that is still in the cache when it is delivered.
  void read(Socket& socket, std::vector<ParcelRef>& parcels);

  // As if `datagram` had been read alone.
  ParcelRef copy(Address from, ByteView datagram, std::optional<Time> arrived);

  std::uint64_t datagrams() const { return datagrams_; }
  std::uint64_t overflows() const { return overflows_; }

 private:
  friend class Parcel;

  void stock();
  bool read_once(Socket& socket, std::vector<ParcelRef>& parcels);
  void describe(Parcel& parcel, mmsghdr& message, Socket& socket);

  std::size_t capacity_;
  std::vector<std::unique_ptr<Parcel>> all_;
  std::vector<Parcel*> free_;  // the last one freed, and so the warmest, is used first
  std::uint64_t datagrams_ = 0;
  std::uint64_t overflows_ = 0;
};

}  // namespace kvod::io
