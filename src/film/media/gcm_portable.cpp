#include <openssl/evp.h>

#include "base/core/error.h"
#include "film/media/gcm.h"

namespace kvod::media {
namespace {

class PortableGcm final : public Gcm {
 public:
  PortableGcm() {
    ensure(EVP_CipherInit_ex2(context_.get(), EVP_aes_256_gcm(), nullptr, nullptr, 1, nullptr) == 1,
           "OpenSSL has AES-256-GCM");
  }

  void begin(Direction direction, const Key& key, ByteView label) override {
    ensure(EVP_CipherInit_ex2(context_.get(), nullptr, key.data(), label.data(), raw(direction),
                              nullptr) == 1,
           "the cipher takes its key");
    transform(label, nullptr);
  }

  void transform(ByteView in, std::uint8_t* out) override {
    ensure(update(in, out), "the cipher takes its input");
  }

  Tag end_encrypting() override {
    Tag tag;
    ensure(finish() && control(EVP_CTRL_GCM_GET_TAG, tag), "the cipher gives its tag");
    return tag;
  }

  bool end_decrypting(Tag tag) override { return control(EVP_CTRL_GCM_SET_TAG, tag) && finish(); }

 private:
  bool update(ByteView in, std::uint8_t* out) {
    int written = 0;
    return EVP_CipherUpdate(context_.get(), out, &written, in.data(),
                            static_cast<int>(in.size())) == 1;
  }

  bool control(int request, Tag& tag) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), request, tag.size(), tag.data()) == 1;
  }

  bool finish() {
    Tag unused;
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), unused.data(), &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Gcm> make_portable_gcm() { return std::make_unique<PortableGcm>(); }

}  // namespace kvod::media
