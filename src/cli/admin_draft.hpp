#pragma once

// What the subcommands of `admin` that make a motion have in common. With --propose each only writes it to a
// file. Without, it also signs and submits it, for somebody who holds enough keys.

#include "cli/admin_submit.hpp"

namespace keelhold::cli {

struct DraftOptions : AdminOptions {
  std::filesystem::path motion_file;  // of --propose
};

// Works out what is to be signed.
template <class Drafted>
using Draft = std::function<Expected<Drafted>(const Cluster&, const DraftOptions&, Output&)>;

// Give `options` if the command has bound flags of its own to them.
Action drafting_action(CLI::App& command, Draft<Motion> draft,
                       std::shared_ptr<DraftOptions> options = std::make_shared<DraftOptions>());
// For a motion under the directory's own genesis file.
Action motion_action(CLI::App& command, Draft<Matter> draft,
                     std::shared_ptr<DraftOptions> options = std::make_shared<DraftOptions>());
Expected<Motion> motion_for(const Cluster& cluster, const Expected<Matter>& matter);

// For an option's callback, so it throws.
PublicKey parse_public_key(const std::string& option, const std::string& text);
CLI::Option* add_public_key(CLI::App& command, PublicKey& key, const std::string& description);

struct Narrowing {
  std::optional<Rights> rights;
  std::optional<Amount> max_paid;
};

// --rights and --max-paid.
void add_rights(CLI::App& command, Narrowing& narrowing);

void show(const Motion& motion, const Cluster* known, Output& output);

}  // namespace keelhold::cli
