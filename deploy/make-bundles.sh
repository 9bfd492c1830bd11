#!/bin/sh
# Usage: deploy/make-bundles.sh NODE_LIST
# Each line of NODE_LIST is NAME REGION ZONE HOST. For each, this issues a certificate with the
# authority in certs/, and writes bundles/NAME with all files of the node. The cutline on PATH
# must be built for the nodes. Once the cluster exists, set CUTLINE_CLUSTER_ID. See docs/deployment.md.
set -eu
node_list=${1:?usage: $0 NODE_LIST}
deploy_directory=$(dirname "$0")
binary=$(command -v cutline) || { echo "cutline is not on PATH" >&2; exit 2; }

nodes=$(tr -d '\r' <"$node_list" | awk '
	NF == 0 { next }
	NF != 4 || /[^A-Za-z0-9._: \t-]/ { print "line " NR " is not NAME REGION ZONE HOST" >"/dev/stderr"; exit 2 }
	seen["name " $1]++ || seen["host " $4]++ { print "line " NR " repeats a name or a host" >"/dev/stderr"; exit 2 }
	{ print }')
# A node with an empty data directory joins through the first two nodes of any region.
join_list=$(echo "$nodes" | awk '++count[$2] <= 2 { printf "%s\"%s:7400\"", separator, $4 ~ /:/ ? "[" $4 "]" : $4; separator = ", " }')

echo "$nodes" | while read -r name region zone host; do
	bundle=bundles/$name
	cutline certs node "$name" --host "$host" >/dev/null
	mkdir -p "$bundle"
	ln -f "$binary" "$bundle/cutline" 2>/dev/null || cp "$binary" "$bundle/cutline"
	cp "$deploy_directory/cutline.service" certs/ca.crt "$bundle"
	cp -p "certs/node-$name.crt" "$bundle/node.crt"
	cp -p "certs/node-$name.key" "$bundle/node.key"
	sed -e "s/^name = .*/name = \"$name\"/" -e "s/^region = .*/region = \"$region\"/" -e "s/^zone = .*/zone = \"$zone\"/" \
		-e "s/^advertise-host = .*/advertise-host = \"$host\"/" -e "s/^# join = .*/join = [$join_list]/" \
		-e "${CUTLINE_CLUSTER_ID:+s/^# cluster-id = .*/cluster-id = \"$CUTLINE_CLUSTER_ID\"/}" \
		"$deploy_directory/cutline.toml" >"$bundle/cutline.toml"
	echo "$bundle"
done
