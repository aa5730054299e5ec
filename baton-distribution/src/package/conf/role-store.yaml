# One member of the role store. Change id and tlsDirectory on each machine.
# Put one member in each cluster's site and one in a third site.
id: 1
dataDirectory: /var/lib/baton-role-store
tlsDirectory: /etc/baton/certs/store-1
members:
  - {id: 1, clientAddress: 10.0.1.5:2181, quorumAddress: 10.0.1.5:2888, electionAddress: 10.0.1.5:3888}
  - {id: 2, clientAddress: 10.0.2.5:2181, quorumAddress: 10.0.2.5:2888, electionAddress: 10.0.2.5:3888}
  - {id: 3, clientAddress: 10.0.3.5:2181, quorumAddress: 10.0.3.5:2888, electionAddress: 10.0.3.5:3888}
