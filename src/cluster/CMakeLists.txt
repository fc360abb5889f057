add_layer(cluster DEPENDS hivegraph_kv)
