# One storage server. Change the name, the addresses and nearMembers on each machine.
# docs/configuration.md lists every key.
name: east-1
address: 10.0.1.11:7000
httpAddress: 10.0.1.11:7001
# For Cassandra's drivers. Its entry in pair.yaml needs the same key.
# cqlAddress: 10.0.1.11:9042
dataDirectory: /var/lib/baton-server
tlsDirectory: /etc/baton/certs/east-1
roleStore:
  members: [10.0.1.5:2181, 10.0.2.5:2181, 10.0.3.5:2181]
  nearMembers: [10.0.1.5:2181]
  rootPath: /baton/orders
