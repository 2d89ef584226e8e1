// keelhold-fuzz                                     lists the targets
// keelhold-fuzz TARGET CORPUS [libFuzzer's flags]   adds the target's examples to the directory, and fuzzes
// keelhold-fuzz TARGET FILE                         replays one input

#include <filesystem>
#include <fstream>

#include "fuzz/targets.hpp"

extern "C" int LLVMFuzzerRunDriver(int* argc, char*** argv, int (*run)(const std::uint8_t*, std::size_t));

namespace keelhold::fuzz {
namespace {

std::vector<Target> all_targets() {
  std::vector<Target> all;
  for (const auto& family :
       {wire_targets(), file_targets(), text_targets(), cluster_targets(), ledger_targets()}) {
    all.insert(all.end(), family.begin(), family.end());
  }
  return all;
}

void write_examples(const Target& target, const std::filesystem::path& corpus) {
  std::filesystem::create_directories(corpus);
  std::size_t number = 0;
  for (const Bytes& example : target.examples()) {
    std::ofstream file(corpus / fmt::format("example-{}", ++number), std::ios::binary);
    file.write(reinterpret_cast<const char*>(example.data()), std::ssize(example));
  }
}

int fuzz(const Target& target, int argc, char** argv) {
  if (!std::filesystem::is_regular_file(argv[1])) write_examples(target, argv[1]);
  // libFuzzer passes no context.
  static const auto run = target.run;
  return LLVMFuzzerRunDriver(&argc, &argv, [](const u8* data, std::size_t size) {
    run({data, size});
    return 0;
  });
}

int run(int argc, char** argv) {
  for (const Target& target : all_targets()) {
    if (argc == 1) fmt::print("{}\n", target.name);
    if (argc > 2 && target.name == argv[1]) return fuzz(target, argc - 1, argv + 1);
  }
  if (argc == 1) return 0;
  fmt::print(stderr,
             "usage: keelhold-fuzz TARGET CORPUS|FILE [flags]; without arguments it lists the targets\n");
  return 2;
}

}  // namespace
}  // namespace keelhold::fuzz

int main(int argc, char** argv) {
  return keelhold::fuzz::run(argc, argv);
}
