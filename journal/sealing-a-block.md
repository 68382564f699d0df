# Sealing: one cipher call a block, or one a packet

The first version ran the cipher over each packet's payload in place, to avoid a copy. One call for the
whole block plus a copy first measured slower at opening (1.3 to 1.8 GB/s against
2.0 to 3.2). The cause was not the
copy but g++ 12's `std::ranges::copy`, which moves const bytes one at a time. With `std::copy_n`, five
alternating runs of `seal_bench` on a heavily loaded machine gave medians of 2.6 against 2.4 GB/s for
making and sealing, and 2.5 against 2.4 for opening. That is within the noise, and the whole-block
version is shorter, so it stayed. The other is `src/media/seal.cpp` as of commit c5bc50d.

## Two ciphers

Later the cipher was 29% of the servers' time in one-neighborhood. OpenSSL 3.0 does not use the 512-bit AES instructions. One block of 360 KB, on a busy machine:

| Debian 12's library | Time |
|---|---|
| OpenSSL | 137 µs |
| libgcrypt | 108 µs |
| Intel's multi-buffer library | 37 µs |

The last exists only for x86-64, and needs AES instructions. We first tried to do without it, since real servers seal nothing and a second cipher is more to keep right.
The other savings fell short of the three cores allowed ([what a server's core goes on](where-a-servers-time-goes.md)). Making it the only cipher would have ended kvod on
other processors, a box's among them. So there are two behind `media::Gcm`, the processor chooses, and a test holds them to the same bytes (105238c).
At 2,000 viewers the boxes went from 2.8 cores to 2.2.
