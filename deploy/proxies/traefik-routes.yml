# Traefik's dynamic configuration. The gateways need behind_proxy = true.
http:
  routers:
    quorate:
      rule: PathPrefix(`/`)
      service: quorate
      middlewares: [if-unsent]
      tls: {}
    with-body:
      rule: "!Method(`GET`) && !Method(`HEAD`)"
      priority: 100
      service: quorate
      middlewares: [close, if-unsent]
      tls: {}
    keyed:
      rule: "!Method(`GET`) && !Method(`HEAD`) && (HeaderRegexp(`Idempotency-Key`, `.*`) || HeaderRegexp(`X-Idempotency-Key`, `.*`))"
      priority: 150
      service: keyed
      middlewares: [close, if-unsent]
      tls: {}
    # If a kept connection breaks, Git sends its push again, and reports only what became of the copy.
    opens-push:
      rule: "Query(`service`, `git-receive-pack`) && HeaderRegexp(`Authorization`, `.`)"
      priority: 50
      service: quorate
      middlewares: [close, if-unsent]
      tls: {}
  middlewares:
    # On a connection that it keeps, Go's server closes a request's body as the answer begins, which can cut off the answer.
    close:
      headers:
        customResponseHeaders: {Connection: close}
    # Only a request that reached no gateway is sent to another. Others' requests move the round robin on, so a try may meet the same one.
    if-unsent:
      retry: {attempts: 8}
  services:
    quorate:
      # With no gateway ready, those that run still serve stale reads and the status, and say what is wrong.
      failover: {service: ready, fallback: running}
    keyed:
      failover: {service: ready-once, fallback: running-once}
    ready:
      loadBalancer:
        healthCheck: &ready {path: /readyz, interval: 2s, timeout: 1s}
        servers: &gateways
          - url: http://edge1:7400
          - url: http://edge2:7400
    running:
      loadBalancer:
        healthCheck: &running {path: /healthz, interval: 2s, timeout: 1s}
        servers: *gateways
    ready-once:
      loadBalancer: {healthCheck: *ready, servers: *gateways, serversTransport: once}
    running-once:
      loadBalancer: {healthCheck: *running, servers: *gateways, serversTransport: once}
  serversTransports:
    # If a kept connection breaks, Go sends a request again that has an Idempotency-Key and no body.
    # Only those get a new connection, as each holds a port for a minute.
    once: {maxIdleConnsPerHost: -1}
tls:
  options:
    default:
      # Git 2.39 can hang at the end of a large push with HTTP/2.
      alpnProtocols: [http/1.1]
  stores:
    default:
      defaultCertificate:
        certFile: /etc/quorate-proxy/tls.crt
        keyFile: /etc/quorate-proxy/tls.key
