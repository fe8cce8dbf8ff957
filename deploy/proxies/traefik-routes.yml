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
    ready:
      loadBalancer:
        healthCheck: {path: /readyz, interval: 2s, timeout: 1s}
        servers:
          - url: http://edge1:7400
          - url: http://edge2:7400
    running:
      loadBalancer:
        healthCheck: {path: /healthz, interval: 2s, timeout: 1s}
        servers:
          - url: http://edge1:7400
          - url: http://edge2:7400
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
