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
    # It keeps to round robin. By fewest connections it would repeat each try at a gateway that refuses them all.
    ready:
      loadBalancer:
        healthCheck: {path: /readyz, interval: 2s, timeout: 1s}
        serversTransport: once
        servers: &gateways
          - url: http://edge1:7400
          - url: http://edge2:7400
    running:
      loadBalancer:
        healthCheck: {path: /healthz, interval: 2s, timeout: 1s}
        serversTransport: once
        servers: *gateways
  serversTransports:
    # On a kept connection, a request for a dead machine would hang, and Go would repeat a write that has an Idempotency-Key and no body.
    # A gateway with behind_proxy answers a close with a reset, which frees Traefik's port at once.
    once:
      maxIdleConnsPerHost: -1
      forwardingTimeouts: {dialTimeout: 2s}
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
