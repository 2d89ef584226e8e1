#pragma once

// The file in which a host keeps its WardenRecord.

#include "base/files.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

Expected<> save_warden_record(Files& files, const Digest& cluster, const WardenRecord& record);

// An empty record if there is no intact one for this cluster. Fails only if the disk does.
Expected<WardenRecord> load_warden_record(Files& files, const Digest& cluster);

}  // namespace keelhold
