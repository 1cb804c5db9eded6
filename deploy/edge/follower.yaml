# A site's two followers. Name your image and sources below, and first run:
#
#     quorumline certify pop-gig --host quorumline-follower.NAMESPACE.svc --cluster cluster --out follower
#     quorumline rights set pop-gig --read .rights/ --read routes/ --read flags/
#     kubectl -n NAMESPACE create secret generic quorumline-follower --from-file=follower/
apiVersion: v1
kind: ConfigMap
metadata:
  name: quorumline-follower
data:
  follower.toml: |
    listen = "0.0.0.0:7400"
    sources = ["hub1.example.net:7400", "hub2.example.net:7400", "hub3.example.net:7400"]
    credentials = "/credentials"
    data = "/var/lib/quorumline/copy"
    prefixes = ["routes/", "flags/"]
---
apiVersion: v1
kind: Service
metadata:
  name: quorumline-follower
spec:
  selector: { app.kubernetes.io/name: quorumline-follower }
  ports:
    - { name: client, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorumline-follower
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: quorumline-follower }
---
# Each pod keeps its name, so `quorumline wait` counts it once, and its volumes, so it can restart while the site is cut off.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quorumline-follower
spec:
  serviceName: quorumline-follower
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: quorumline-follower }
  template:
    metadata:
      labels: { app.kubernetes.io/name: quorumline-follower }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: quorumline-follower }
      containers:
        - name: follower
          image: registry.example/quorumline:0.5.0
          args: [follow, --config=/etc/quorumline/follower.toml, --log-format=json]
          ports: [{ name: client, containerPort: 7400 }]
          resources:
            requests: { cpu: 100m, memory: 256Mi }
            limits: { memory: 2Gi }
          startupProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # It stays ready while it is cut off.
          readinessProbe:
            httpGet: { path: /readyz, port: client, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quorumline }
            - { name: credentials, mountPath: /credentials }
            - { name: data, mountPath: /var/lib/quorumline }
            - { name: anchor, mountPath: /var/lib/quorumline-anchors }
      volumes:
        - { name: config, configMap: { name: quorumline-follower } }
        - { name: credentials, secret: { secretName: quorumline-follower, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 8Gi }
    - metadata:
        name: anchor
        labels: { velero.io/exclude-from-backup: "true" }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
