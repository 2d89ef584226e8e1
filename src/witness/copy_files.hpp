#pragma once

// One copy on a witness's disk: a list of records, in two files that take turns. A new list begins at the
// start of the file that is not in use, so a power cut leaves the old list or the new. Later records follow
// it there. Both files are written ahead with zeros, so a record costs one write and one fdatasync.
//
// A record takes whole pages, and every page has its own header and checksum. So a torn write harms no
// earlier record, and no record's contents can pass for a header. A bad record with a later one behind it is
// damage, and the list is then lost. A bad last record would pass for a torn write, so each is written
// with a parity page behind it, which repairs any one of its pages until the next record takes its place. A
// file's last page holds no record, which shows one that has been cut short.

#include <array>
#include <map>

#include "base/files.hpp"

namespace keelhold {

class CopyFiles {
 public:
  // Finds no list if either file is missing or cut short, or the list is damaged. Fails only if a file is
  // unreadable. Changes nothing.
  static Expected<CopyFiles> read(Files& files, std::size_t slot);
  // The slots that have a file, in increasing order.
  static Expected<std::vector<std::size_t>> slots(Files& files);

  // For a slot that has no files.
  CopyFiles(Files& files, std::size_t slot) : files_(&files), slot_(slot) {}

  // What read() found. Call it once.
  std::vector<Bytes> take_records() { return std::move(found_); }
  // What can be read need not be on disk: the last process may have died before its sync. The next list would
  // then be written over the only one that is.
  Expected<> make_durable();

  // These block until the record is synced where read() would find it. After read(), or a failure, a new list
  // must be begun.
  Expected<> begin_list(ByteView record);
  Expected<> append(ByteView record);
  // Fails if the files have been removed, replaced or cut short since the last record was written.
  Expected<> check_still_there() const;

 private:
  struct Half {
    std::shared_ptr<File> file;
    u64 size = 0;  // that is known to be on disk
  };

  Expected<> create_both();
  Expected<> open_again();
  Expected<> check_written(ByteView pages);
  Expected<> write(std::size_t half, u64 offset, ByteView pages);

  Files* files_;
  std::size_t slot_;
  std::array<Half, 2> halves_;
  bool has_list_ = false;
  std::size_t in_use_ = 0;  // or, without a list, the file that is to be emptied last
  u64 generation_ = 0;      // counts lists
  u32 records_ = 0;
  u64 end_ = 0;
  // By offset: the checksums of the last pages of the last two records that this process wrote to the list.
  std::map<u64, Bytes> landmarks_;
  std::vector<Bytes> found_;
  Bytes last_found_;  // its pages, which end at `end_`
};

}  // namespace keelhold
