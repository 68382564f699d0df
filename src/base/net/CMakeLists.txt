kvod_library(net USES kvod_core kvod_os Boost::headers OpenSSL::SSL spdlog::spdlog Threads::Threads)
# GCC 12 takes Asio's allocation of a coroutine for a mismatch whenever it inlines only half of it.
target_compile_options(kvod_net PRIVATE -Wno-mismatched-new-delete)
