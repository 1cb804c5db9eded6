# An application with a proxy in its pod, which it reaches at localhost:2379. This takes Kubernetes 1.29 or later. First run:
#
#     quorumline certify shop-proxy --host localhost --cluster cluster --out proxy
#     quorumline rights set shop-proxy --read .rights/ --forward shop/
#     kubectl -n NAMESPACE create secret generic quorumline-proxy --from-file=proxy/
apiVersion: v1
kind: ConfigMap
metadata:
  name: quorumline-proxy
data:
  # The kubelet's probe needs the pod's address. Every caller still needs a certificate of its own.
  proxy.toml: |
    listen = "0.0.0.0:2379"
    sources = ["iad.example.net:7400", "fra.example.net:7400", "sin.example.net:7400"]
    credentials = "/credentials"
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shop
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: shop }
  template:
    metadata:
      labels: { app.kubernetes.io/name: shop }
    spec:
      securityContext: { runAsNonRoot: true, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      initContainers:
        # As a sidecar it is ready before the application starts, and stops after it.
        - name: quorumline-proxy
          restartPolicy: Always
          image: registry.example/quorumline:0.5.0
          args: [proxy, --config=/etc/quorumline/proxy.toml, --log-format=json]
          resources:
            requests: { cpu: 50m, memory: 64Mi }
            limits: { memory: 1Gi }
          startupProbe:
            httpGet: { path: /readyz, port: 2379, scheme: HTTPS }
            periodSeconds: 1
            failureThreshold: 300
          securityContext: &confined
            { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: proxy-config, mountPath: /etc/quorumline }
            - { name: proxy-credentials, mountPath: /credentials }
      containers:
        - name: shop
          image: registry.example/shop
          securityContext: *confined
      volumes:
        - { name: proxy-config, configMap: { name: quorumline-proxy } }
        - { name: proxy-credentials, secret: { secretName: quorumline-proxy, defaultMode: 0440 } }
