version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    depguard:
      rules:
        wiring: # Only the command starts a process, and nothing that serves depends on the tools.
          files: ["**/internal/**", "!**/internal/server/**", "!**/internal/dev/**", "!$test"]
          deny:
            - pkg: quorate/internal/server
            - pkg: quorate/internal/dev
        services: # What runs on a node or in control knows nothing of the gateway.
          files: ["**/internal/reads/**", "**/internal/staging/**", "**/internal/inspect/**", "**/internal/repair/**", "**/internal/feed/**", "**/internal/control/**", "**/internal/auth/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/api/handlers
            - pkg: quorate/internal/api/client
            - pkg: quorate/internal/backup
        store: # The disk knows nothing of the network.
          files: ["**/internal/store/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/api
            - pkg: quorate/internal/control
            - pkg: quorate/internal/feed$
            - pkg: quorate/internal/reads
            - pkg: quorate/internal/staging
            - pkg: quorate/internal/inspect
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/auth
        consensus: # The protocol reaches the disk and the streams only through its own interfaces.
          files: ["**/internal/consensus/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/api
            - pkg: quorate/internal/control
            - pkg: quorate/internal/feed
            - pkg: quorate/internal/reads
            - pkg: quorate/internal/staging
            - pkg: quorate/internal/inspect
            - pkg: quorate/internal/store
            - pkg: quorate/internal/repair/copier
        roles: # These do no I/O and draw no random numbers, so that the simulator can run them.
          files: ["**/internal/consensus/coordinator/**", "**/internal/consensus/replica/**", "**/internal/consensus/witness/**", "**/internal/consensus/policy/**", "**/internal/consensus/protocol/**", "**/internal/consensus/health/**", "**/internal/consensus/call/**", "**/internal/repair/*.go", "!$test"]
          deny:
            - pkg: os
            - pkg: net
            - pkg: math/rand
            - pkg: crypto/rand
            - pkg: quorate/internal/transport
        git: # Git's formats know nothing of replication.
          files: ["**/internal/git/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/api
            - pkg: quorate/internal/control
            - pkg: quorate/internal/store
            - pkg: quorate/internal/reads
            - pkg: quorate/internal/transport
            - pkg: quorate/internal/consensus/replica
            - pkg: quorate/internal/consensus/coordinator
            - pkg: quorate/internal/consensus/router
        clients: # A client of the API carries no server.
          files: ["**/internal/api/client/**", "**/internal/api/types/**", "**/internal/backup/**", "!$test"]
          deny:
            - pkg: quorate/internal/gateway
            - pkg: quorate/internal/api/handlers
            - pkg: quorate/internal/store
            - pkg: quorate/internal/control/clustermap
            - pkg: quorate/internal/control/planner
            - pkg: quorate/internal/control/etcd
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
