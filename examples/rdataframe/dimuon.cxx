// Z bosons and the jets that come with them: dimuon OUTPUT INPUT FIRST LAST [INPUT FIRST LAST]...
//
//   c++ -O2 dimuon.cxx -o dimuon $(root-config --cflags --libs)
//   tess submit --dataset dimuon --entries Events --stay-up --stream --send dimuon --output hist.root
//       --merge 'hadd {output} {parts}' -- ./dimuon hist.root {input} {first} {last}
#include <Math/Vector4D.h>
#include <ROOT/RDataFrame.hxx>
#include <TFile.h>
#include <TH1D.h>

#include "tess_steps.h"

using ROOT::RVecF;
using ROOT::RVecI;
using Vector = ROOT::Math::PtEtaPhiMVector;

// The mass of each pair of muons of opposite charge.
RVecF PairMasses(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecI &charge)
{
   RVecF masses;
   for (std::size_t i = 0; i < pt.size(); i++)
      for (std::size_t j = i + 1; j < pt.size(); j++)
         if (charge[i] != charge[j])
            masses.push_back((Vector(pt[i], eta[i], phi[i], 0.106) + Vector(pt[j], eta[j], phi[j], 0.106)).M());
   return masses;
}

// The sum of the momenta of hard jets that are far from every muon.
float CleanHT(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecF &muonEta, const RVecF &muonPhi)
{
   float sum = 0;
   for (std::size_t j = 0; j < pt.size(); j++) {
      bool clean = pt[j] > 30;
      for (std::size_t m = 0; m < muonEta.size(); m++)
         clean = clean && ROOT::VecOps::DeltaR(eta[j], muonEta[m], phi[j], muonPhi[m]) > 0.4;
      sum += clean ? pt[j] : 0;
   }
   return sum;
}

// The mass of the three jets that come nearest to a top quark's.
float TopMass(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecF &mass)
{
   std::vector<ROOT::Math::PxPyPzEVector> jets;
   for (std::size_t j = 0; j < pt.size(); j++)
      jets.emplace_back(Vector(pt[j], eta[j], phi[j], mass[j]));
   double best = -1e9;
   for (std::size_t a = 0; a < jets.size(); a++)
      for (std::size_t b = a + 1; b < jets.size(); b++)
         for (std::size_t c = b + 1; c < jets.size(); c++)
            if (double m = (jets[a] + jets[b] + jets[c]).M(); std::abs(m - 172.5) < std::abs(best - 172.5))
               best = m;
   return best;
}

std::vector<TH1D> Analyse(const std::string &input, Long64_t first, Long64_t last)
{
   // Unlike Range, a global range does not walk through the entries before it.
   ROOT::RDF::Experimental::RDatasetSpec spec;
   spec.AddSample({"events", "Events", input}).WithGlobalRange({first, last});
   auto events = ROOT::RDataFrame(spec)
                    .Define("mass", PairMasses, {"Muon_pt", "Muon_eta", "Muon_phi", "Muon_charge"})
                    .Define("ht", CleanHT, {"Jet_pt", "Jet_eta", "Jet_phi", "Muon_eta", "Muon_phi"})
                    .Define("top", TopMass, {"Jet_pt", "Jet_eta", "Jet_phi", "Jet_mass"});
   auto met = events.Histo1D<float>({"met", "", 100, 0, 400}, "MET_pt");
   auto mass = events.Histo1D<RVecF>({"mass", "", 100, 0, 400}, "mass");
   auto ht = events.Histo1D<float>({"ht", "", 100, 0, 400}, "ht");
   auto top = events.Histo1D<float>({"top", "", 100, 0, 400}, "top");
   return {*met, *mass, *ht, *top};
}

int main(int argc, char **argv)
{
   TH1::AddDirectory(false);
   for (tess::Steps steps(argc, argv); steps.Next();) {
      const auto &args = steps.args;
      std::vector<TH1D> sums;
      for (std::size_t at = 1; at + 2 < args.size(); at += 3) {
         auto histograms = Analyse(args[at], std::stoll(args[at + 1]), std::stoll(args[at + 2]));
         for (std::size_t i = 0; i < sums.size(); i++)
            histograms[i].Add(&sums[i]);
         sums = histograms;
      }
      TFile output(args.at(0).c_str(), "RECREATE");
      for (auto &sum : sums)
         sum.Write();
   }
}
