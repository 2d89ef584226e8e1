#pragma once

// Where an upgrade keeps the old files of a home, or of a machine's directory.

#include "upgrade/machine.hpp"

namespace keelhold {

Expected<> sync_names(const std::filesystem::path& folder);

std::filesystem::path kept_folder(const std::filesystem::path& home, format1::Format format);
// Becomes the kept folder, once it has every old file.
std::filesystem::path gathering_folder(const std::filesystem::path& home, format1::Format format);

// Of the files that an upgrade replaces there.
std::vector<std::string> replaced_names(const WardenConfig& warden);
std::vector<std::string> replaced_names(const AgentConfig& host);

Expected<> set_aside(const std::filesystem::path& home, format1::Format format,
                     const std::vector<std::string>& names);
// Goes through the states of set_aside() backwards, so either can follow the other wherever that was cut
// short.
Expected<> put_back(const std::filesystem::path& home, format1::Format format,
                    const std::vector<std::string>& names);

}  // namespace keelhold
