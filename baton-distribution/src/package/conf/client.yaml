# For commands: pass it as --config, or name it in BATON_CONFIG.
seeds: [10.0.1.11:7000, 10.0.1.12:7000, 10.0.2.11:7000, 10.0.2.12:7000]
tlsDirectory: certs/operator
