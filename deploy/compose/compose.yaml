# Seven replicas with TLS on one host, for trying Quorumline and for testing services. See docs/install.md.
name: quorumline

x-container: &container
  image: ${QUORUMLINE_IMAGE:-quorumline:0.5.0}
  # You build the image. A registry's image of the same name is not ours.
  pull_policy: never
  read_only: true
  security_opt: ["no-new-privileges:true"]

x-replica: &replica
  <<: *container
  cap_drop: [ALL]
  restart: unless-stopped
  stop_grace_period: 15s
  ulimits: { nofile: 65536 }
  depends_on: { found: { condition: service_completed_successfully } }

services:
  # Founds the cluster at the first `up`, and does nothing later.
  found:
    <<: *container
    user: root
    network_mode: none
    entrypoint: [sh, /found, /cluster, /volumes, "7400:7400"]
    command:
      - r1=r1:7500,r1:7400
      - r2=r2:7500,r2:7400
      - r3=r3:7500,r3:7400
      - r4=r4:7500,r4:7400
      - r5=r5:7500,r5:7400
      - r6=r6:7500,r6:7400
      - r7=r7:7500,r7:7400
    volumes:
      - ./found:/found:ro,z
      - cluster:/cluster
      - r1:/volumes/r1
      - r2:/volumes/r2
      - r3:/volumes/r3
      - r4:/volumes/r4
      - r5:/volumes/r5
      - r6:/volumes/r6
      - r7:/volumes/r7

  r1:
    <<: *replica
    ports: ["127.0.0.1:7401:7400"]
    volumes: ["r1:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r2:
    <<: *replica
    ports: ["127.0.0.1:7402:7400"]
    volumes: ["r2:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r3:
    <<: *replica
    ports: ["127.0.0.1:7403:7400"]
    volumes: ["r3:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r4:
    <<: *replica
    ports: ["127.0.0.1:7404:7400"]
    volumes: ["r4:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r5:
    <<: *replica
    ports: ["127.0.0.1:7405:7400"]
    volumes: ["r5:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r6:
    <<: *replica
    ports: ["127.0.0.1:7406:7400"]
    volumes: ["r6:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]
  r7:
    <<: *replica
    ports: ["127.0.0.1:7407:7400"]
    volumes: ["r7:/var/lib/quorumline", "anchors:/var/lib/quorumline-anchors"]

  # The command line, with every right: docker compose run --rm cli status
  cli:
    <<: *container
    profiles: [cli]
    volumes: ["cluster:/cluster"]
    environment:
      QUORUMLINE_ENDPOINTS: r1:7400,r2:7400,r3:7400,r4:7400,r5:7400,r6:7400,r7:7400
      QUORUMLINE_CREDENTIALS: /cluster/founded/root

volumes:
  # The authority's key, and root's credentials.
  cluster:
  # Tells each data volume from a snapshot of it. Never back it up or restore it.
  anchors:
  r1:
  r2:
  r3:
  r4:
  r5:
  r6:
  r7:
