#pragma once

#include "cli/gateway/pay_file.hpp"

namespace keelhold::cli {

// `pay-file --format nacha`.
Expected<> pay_nacha(const PayFileOptions& options, Output& output);
// `export --format nacha`. With no `path`, the file goes to standard output.
Expected<> export_nacha(const GatewayOptions& options, WindowNumber window, const std::filesystem::path& path,
                        Output& output);

}  // namespace keelhold::cli
