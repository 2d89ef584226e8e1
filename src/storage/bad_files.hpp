#pragma once

#include <map>

#include "base/files.hpp"
#include "base/runtime.hpp"

namespace keelhold {

// The files of a replica's disk that were found damaged, or could not be read at its start. They are set
// aside: nothing in them is believed without its checksum, and they are never removed, since their other
// parts may be the last good copy. The warden hears of them, and replaces the whole disk.
class BadFiles {
 public:
  BadFiles(Runtime& runtime, Files& files) : runtime_(runtime), files_(files) {}

  void add(const std::string& name, const Error& error);
  // An intact copy has taken the name.
  void erase(const std::string& name) { errors_.erase(name); }
  bool contains(const std::string& name) const { return errors_.contains(name); }
  u32 count() const { return static_cast<u32>(errors_.size()); }

  // Halts the process if a file that was unreadable can be read now, so that the next start takes it in.
  void restart_if_readable();

 private:
  Runtime& runtime_;
  Files& files_;
  std::map<std::string, Error> errors_;
  bool reading_ = false;
  Time next_read_;
};

}  // namespace keelhold
