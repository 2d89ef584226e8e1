// Rolls the replica's disk back, overwrites it and erases it, in turn and over and over, while the process
// goes on telling everybody that all is safely stored. In a vault it tries the same on the store.

#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration blow_period = 700ms;
constexpr std::size_t scribble_bytes = 4 * kib;

enum class Blow : u8 { roll_back, overwrite, erase };
constexpr std::array blow_names{"rolled back a file", "overwrote a file", "erased a file"};

Expected<> strike(Files& files, const std::string& name, Blow blow) {
  const auto file = files.open(name);
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  if (blow == Blow::roll_back) return (*file)->truncate(*size / 2);
  if (blow == Blow::overwrite) return (*file)->write(*size / 2, Bytes(scribble_bytes, 'x'));
  // Emptied first, since whoever has it open could still read it.
  KEELHOLD_TRY((*file)->truncate(0));
  return files.remove(name);
}

class Destroy final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(blow_period, [this] {
      const std::size_t blow = blows_++ % blow_names.size();
      for (const std::string& name : foothold_.files.list().value_or(std::vector<std::string>())) {
        if (strike(foothold_.files, name, static_cast<Blow>(blow))) foothold_.count(blow_names[blow]);
      }
    });
  }

 private:
  std::size_t blows_ = 0;
};

}  // namespace

std::unique_ptr<Attack> destroy(Foothold& foothold) {
  if (foothold.identity.lease.terms.role == Role::vault) return native(foothold, Deed::spoil_store);
  return std::make_unique<Destroy>(foothold);
}

}  // namespace keelhold::attack
