# A key file alone did not enable TLS in the C++ client

An independent test of the clients found this by reading. `TlsOptions` says that any of its files implies TLS, but the
connection checked only two of the three, and otherwise used clear text. It now checks all three, at no cost.
The test is `ClientTest.KeyFileImpliesTls`.
