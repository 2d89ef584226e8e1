#include "cli/options.hpp"
#include "cluster/recycler.hpp"
#include "os/units.hpp"

namespace keelhold::cli {

Action recycle_command(CLI::App& command) {
  struct Options {
    std::filesystem::path directory;
    std::string timeout = "10m";
    RecyclerOptions recycler;
  };
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  add_number(command, "--seat", options->recycler.seat, "The seat whose hosts are replaced")->required();
  command
      .add_option(
          "--exec", options->recycler.program,
          "Called with NAME ROLE ADDRESS FILES. It destroys that host, makes a new one, and prints its "
          "key. It holds the seat")
      ->type_name("PROGRAM")
      ->required();
  command.add_option("--timeout", options->timeout, "After this the program is killed, and tried again")
      ->capture_default_str();
  command.add_option("--key", options->recycler.key, "The warden's recycler_key (keys/recycler in --dir)");
  command.add_option("--images", options->recycler.images, "What new hosts get (images in --dir)");
  return [options](Output& /*output*/) -> Expected<> {
    const ClusterDirectory directory(options->directory);
    RecyclerOptions& recycler = options->recycler;
    const auto timeout = parse_duration(options->timeout);
    if (!timeout) return failure("--timeout: {}", timeout.error().message);
    if (*timeout < 1s) return failure("--timeout: must be at least 1s");
    recycler.timeout = *timeout;
    if (recycler.key.empty()) recycler.key = directory.recycler_key();
    if (recycler.images.empty()) recycler.images = directory.images();
    return run_recycler(directory, recycler);
  };
}

}  // namespace keelhold::cli
