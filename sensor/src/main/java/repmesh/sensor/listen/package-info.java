/**
 * Takes flows straight from routers: NetFlow v5 and v9, IPFIX and sFlow v5, over UDP. It decides
 * whose datagrams count and what their bytes say, and it only ever receives.
 */
package repmesh.sensor.listen;
