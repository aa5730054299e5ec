# Common to all nodes. cassandra.sh appends each node's token and addresses.
cluster_name: peers
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
num_tokens: 1
auto_bootstrap: false
endpoint_snitch: GossipingPropertyFileSnitch
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters: [{seeds: "127.0.1.1:26700,127.0.1.4:26700"}]
storage_port: 26700
native_transport_port: 26742
storage_compatibility_mode: NONE
crypto_provider: [{class_name: org.apache.cassandra.security.JREProvider}]
# A replica acknowledges a write only after its commit log is synchronized.
commitlog_sync: group
commitlog_sync_group_window: 5ms
commitlog_disk_access_mode: direct
commitlog_total_space: 1024MiB
concurrent_writes: 256
concurrent_reads: 32
native_transport_max_threads: 256
memtable:
  configurations:
    trie: {class_name: TrieMemtable}
    default: {inherits: trie}
memtable_allocation_type: offheap_objects
memtable_offheap_space: 1536MiB
sstable: {selected_format: bti}
default_compaction: {class_name: UnifiedCompactionStrategy, parameters: {scaling_parameters: T4}}
trickle_fsync: true
internode_compression: none
inter_dc_tcp_nodelay: false
auto_snapshot: false
