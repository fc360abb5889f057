add_layer(graph DEPENDS hivegraph_kv)
