add_layer(rpc DEPENDS hivegraph_runtime)
