# Sealing: one cipher call a block, or one a packet

The first version ran the cipher over each packet's payload in place, to avoid a copy. One call for the
whole block plus a copy first measured slower at opening (1.3 to 1.8 GB/s against
2.0 to 3.2). The cause was not the
copy but g++ 12's `std::ranges::copy`, which moves const bytes one at a time. With `std::copy_n`, five
alternating runs of `seal_bench` on a heavily loaded machine gave medians of 2.6 against 2.4 GB/s for
making and sealing, and 2.5 against 2.4 for opening. That is within the noise, and the whole-block
version is shorter, so it stayed. The other is `src/media/seal.cpp` as of commit c5bc50d.
