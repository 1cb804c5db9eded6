# kubectl apply -k deploy/kubernetes. docs/install.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: quorumline
resources: [quorumline.yaml]
images:
  # No image is published. Build deploy/Containerfile, push it, and name it here.
  - { name: quorumline, newName: registry.example/quorumline, newTag: 0.5.0 }
