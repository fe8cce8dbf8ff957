# Traefik's static configuration. By default it cuts off a push that takes over 60 s to send.
entryPoints:
  git:
    address: 0.0.0.0:443
    transport:
      respondingTimeouts:
        readTimeout: 0
providers:
  file:
    filename: /etc/quorate-proxy/traefik-routes.yml
