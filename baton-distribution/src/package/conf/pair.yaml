# What "baton init --config pair.yaml --expected-size SIZE" creates, once.
name: orders
active: east
tlsDirectory: certs/operator
roleStore:
  members: [10.0.1.5:2181, 10.0.2.5:2181, 10.0.3.5:2181]
  rootPath: /baton/orders
servers:
  - {name: east-1, cluster: east, zone: a, address: 10.0.1.11:7000, httpAddress: 10.0.1.11:7001}
  - {name: east-2, cluster: east, zone: b, address: 10.0.1.12:7000, httpAddress: 10.0.1.12:7001}
  - {name: east-3, cluster: east, zone: c, address: 10.0.1.13:7000, httpAddress: 10.0.1.13:7001}
  - {name: west-1, cluster: west, zone: a, address: 10.0.2.11:7000, httpAddress: 10.0.2.11:7001}
  - {name: west-2, cluster: west, zone: b, address: 10.0.2.12:7000, httpAddress: 10.0.2.12:7001}
  - {name: west-3, cluster: west, zone: c, address: 10.0.2.13:7000, httpAddress: 10.0.2.13:7001}
