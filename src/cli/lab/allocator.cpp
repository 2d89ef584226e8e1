// Settings for jemalloc. The state of thousands of gateways fits no cache, and on a virtual machine a miss
// costs half as much in a huge page. Giving memory back would split those. See journal/cost-of-a-transfer.md.
extern "C" {
const char* malloc_conf = "thp:always,metadata_thp:auto,dirty_decay_ms:-1,narenas:4";
}
