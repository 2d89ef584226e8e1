#pragma once

#include <map>

#include "fuzz/specimens.hpp"
#include "sim/mutation.hpp"

namespace keelhold::fuzz {

// One change to messages of one kind. Every bit pattern is a meaningful one.
struct Twist {
  enum How : u8 { set_byte, set_word, add_to_word, mutate_fields, withhold, ways };

  u8 how = 0;
  u8 kind = 0;
  u16 at = 0;
  u64 value = 0;
};

// Makes hostile messages out of the honest ones of the moment, since a made-up message is seldom of the right
// epoch, height or query.
template <class Message>
class Tamperer {
 public:
  void overhear(const Message& message) { newest_.insert_or_assign(kind_of(message), message); }

  // The next few of that kind will be twisted on their way. Gives the newest that was overheard, twisted.
  std::optional<Message> arm(const Twist& twist) {
    armed_[twist.kind] = {twist, messages_per_twist};
    const auto newest = newest_.find(twist.kind);
    return newest != newest_.end() ? twisted(newest->second, twist) : std::nullopt;
  }

  // Nothing if it is withheld, or no longer decodes.
  std::optional<Message> pass(const Message& message) {
    const auto armed = armed_.find(kind_of(message));
    if (armed == armed_.end() || armed->second.left == 0) return message;
    --armed->second.left;
    return twisted(message, armed->second.twist);
  }

  void disarm() { armed_.clear(); }

 private:
  static constexpr u32 messages_per_twist = 12;

  struct Armed {
    Twist twist;
    u32 left = 0;
  };

  static std::optional<Message> twisted(Message message, const Twist& twist) {
    const int how = twist.how % Twist::ways;
    if (how == Twist::withhold) return std::nullopt;
    if (how == Twist::mutate_fields) {
      fakes::Random random(twist.value);
      for (int left = twist.at % 3; left >= 0; --left) sim::mutate(message, random);
      return message;
    }
    Bytes bytes = encode(message);
    const std::size_t at = twist.at % bytes.size();
    const std::size_t width = std::min(how == Twist::set_byte ? 1 : sizeof(u64), bytes.size() - at);
    u64 word = 0;
    if (how == Twist::add_to_word) std::memcpy(&word, &bytes[at], width);
    word += twist.value;
    std::memcpy(&bytes[at], &word, width);
    auto decoded = decode<Message>(bytes);
    return decoded ? std::optional(std::move(*decoded)) : std::nullopt;
  }

  std::map<u8, Message> newest_;
  std::map<u8, Armed> armed_;
};

}  // namespace keelhold::fuzz
