#pragma once

#include "cluster/inventory.hpp"

namespace keelhold {

// Moves the files with certain names out of a folder and into another, so that new ones can take their
// place. It may be killed at any write. Its stage is on the disk, and either direction goes on from any.
class Changeover {
 public:
  enum class Stage : u8 {
    untouched,  // the old files are in their folder
    gathering,  // they are being moved, either way, so each is there or beside `kept`, in a `.partial` folder
    set_aside,  // `kept` has them all. Whatever bears one of the names in the folder is new
  };

  // The first name is moved first, also across a power cut.
  Changeover(std::filesystem::path folder, std::filesystem::path kept, std::vector<std::string> names);

  Stage stage() const;
  const std::filesystem::path& kept() const { return kept_; }
  std::filesystem::path gathering() const;
  const std::vector<std::string>& names() const { return names_; }
  // The folders that now hold the old files.
  std::vector<std::filesystem::path> old_places() const;

  // Fails, and names the place, if a move would fail or carry off a mount or a link: see os/movable.hpp.
  Expected<> check_can_move() const;
  // Likewise if a volume of the old files seems not to be mounted.
  Expected<> check_no_volume_is_away(const Inventory& inventory) const;

  // Afterwards the stage is `set_aside`.
  Expected<> set_aside() const;
  // Only in that stage. The last name goes first.
  Expected<> remove_new_files() const;
  // Afterwards it is `untouched`, and any new files are gone.
  Expected<> put_back() const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path kept_;
  std::vector<std::string> names_;
};

// Makes the folder if it is missing, and its entries durable.
Expected<> sync_names(const std::filesystem::path& folder);

}  // namespace keelhold
