/**
 * The record of a check: what clients sent and got back, and what harm was done meanwhile. It is
 * all that passes from the driver to the judge, so a run can be judged again from its file.
 */
package repmesh.lab.check.history;
