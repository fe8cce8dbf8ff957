version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    depguard:
      rules:
        # Each folder of internal/ imports only those below it in the table of docs/architecture.md.
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/node
        node:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
        services:
          files: ["**/internal/services/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
        control:
          files: ["**/internal/control/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
        store: # The disk also knows nothing of the network.
          files: ["**/internal/store/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/auth
            - pkg: quorate/internal/api
        consensus:
          files: ["**/internal/consensus/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
        transport:
          files: ["**/internal/transport/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
        process:
          files: ["**/internal/process/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
        api:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
        auth:
          files: ["**/internal/auth/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
            - pkg: quorate/internal/api
        git:
          files: ["**/internal/git/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
            - pkg: quorate/internal/api
            - pkg: quorate/internal/auth
        config:
          files: ["**/internal/config/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
            - pkg: quorate/internal/api
            - pkg: quorate/internal/auth
            - pkg: quorate/internal/git
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
            - pkg: quorate/internal/api
            - pkg: quorate/internal/auth
            - pkg: quorate/internal/git
            - pkg: quorate/internal/config
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: quorate/internal/tools
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/consensus
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/process
            - pkg: quorate/internal/api
            - pkg: quorate/internal/auth
            - pkg: quorate/internal/git
            - pkg: quorate/internal/config
            - pkg: quorate/internal/protocol
        roles: # These do no I/O and draw no random numbers, so that the simulator can run them.
          files: ["**/internal/consensus/coordinator/**", "**/internal/consensus/replica/**", "**/internal/consensus/recovery/**", "**/internal/consensus/witness/**", "**/internal/consensus/policy/**", "**/internal/consensus/call/**", "**/internal/consensus/idle/**", "**/internal/consensus/repair/**", "**/internal/protocol/**", "!$test"]
          deny:
            - pkg: os
            - pkg: net
            - pkg: math/rand
            - pkg: crypto/rand
            - pkg: quorate/internal/transport
        clients: # A client of the API carries no server.
          files: ["**/internal/tools/client/**", "**/internal/tools/backup/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/node
            - pkg: quorate/internal/services
            - pkg: quorate/internal/store
            - pkg: quorate/internal/control
            - pkg: github.com/cockroachdb/pebble
            - pkg: go.etcd.io
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  build-tags: [browser, mutants, otherclients, root]
  allow-parallel-runners: true
