# A namespace for pilots, and an account for their factory. See docs/sites/kubernetes.md.
apiVersion: v1
kind: Namespace
metadata:
  name: tess
  labels:
    # Pilots are not privileged, but the baseline level forbids the unconfined profiles that their sandboxes need.
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: factory, namespace: tess}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: factory, namespace: tess}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create, list, delete]}
  - {apiGroups: [""], resources: [secrets], verbs: [create, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: factory, namespace: tess}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: factory}
subjects: [{kind: ServiceAccount, name: factory, namespace: tess}]
