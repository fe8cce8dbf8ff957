# Traefik's dynamic configuration. The gateways need behind_proxy = true.
http:
  routers:
    quorate:
      rule: PathPrefix(`/`)
      service: quorate
      tls: {}
  services:
    quorate:
      loadBalancer:
        healthCheck: {path: /readyz, interval: 2s, timeout: 1s}
        servers:
          - url: http://edge1:7400
          - url: http://edge2:7400
tls:
  stores:
    default:
      defaultCertificate:
        certFile: /etc/quorate-proxy/tls.crt
        keyFile: /etc/quorate-proxy/tls.key
